# Following the documentation as a new user

A model that wrote none of the product followed README.md and docs/ at commit ca4148b. It ran `make package` and
`make install`, installed the wheel in a new conda-forge environment, loaded 10 million shipments, and compared them with
a 2 GB daily plan in the shell and in Python.

Seven Python queries (a four-way join with a pandas frame, `PIVOT`, `QUALIFY`, an anti join, medians, `SUMMARIZE` and a
sample's size) gave plain DuckDB's results. The Polars and Arrow test, which is skipped without pyarrow, passed with
pyarrow 25. pyarrow also counted 10 million rows in the objects that `splitplan files` lists.

| Problem | Resolution |
|---|---|
| The install command allowed pandas 3, whose text columns DuckDB 1.4.3 cannot read | It pins pandas 2 |
| It installed SQLAlchemy 2.1, whose reflection queries `pg_collation`, which DuckDB lacks | It pins 2.0.44 |
| Reflection found no table in `wh`, as with an attached DuckDB database | Documented `USE wh` |
| `SHOW TABLES` and unprefixed names cover remote tables in the shell, but not in Python | Documented. Changing the search path would let a remote table silently shadow a data frame. |
| pip kept the old wheel after a rebuild with the same version | Documented `--force-reinstall` |
| The `LOAD` example had only the build directory's path | It covers the prefix and the archive |
| The README used `jq` without listing it | Listed |
| `splitplan files` was hard to find, and no page located a local cluster's S3 keys | Linked and documented |
| The secret test wrote to `~/.duckdb` and failed on its second run, because `duckdb.connect` ignores `secret_directory` | The test sets `HOME` |
| `splitplan` without arguments suggests `--help` instead of printing it | Unchanged |

## Timings

[interface-timings.md](../docs/interface-timings.md) has the first pass, the only complete one. The machine was 28% to
100% busy. A second pass gave these ratios to plain DuckDB for the local query:

| Interface | 1.3 MB | 2.0 GB |
|---|---|---|
| Shell | 0.94, 0.94, 1.02 | 1.00, 0.95, 1.00 |
| `sql -c` | 2.37, 2.29, 2.40 | 1.16, 0.84, 1.26 |
| Python | 1.04, 1.09, 1.05 | 0.80, 0.91, 1.22 |

Over both passes, the 18 ratios for 2 GB have a median of 0.97 and range from 0.79 to 1.30. Resolving 5% needs an idle
machine.
