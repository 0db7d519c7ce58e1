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

## Second check, on another schema

Another model that wrote none of the product repeated the check at 1c47a51, with an empty home directory and environment.
It loaded 9 million electricity meter readings and 200,000 meters, and joined them to a 2.07 GB CSV file of 17.5 million
customer contacts. It used the archive, the installed prefix and the wheel, profiles and a secret, the shell on a
pseudo-terminal, pandas, Polars, Arrow, SQLAlchemy and a plot.

14 queries, 8 of them on the large file, gave plain DuckDB's values and types, apart from the summation order of doubles. 39
variants of one small file each went through a query, `load --create` and an append.

| Problem | Resolution |
|---|---|
| Ctrl-C in a Python process that continues, such as a notebook, left the remote query running until the next statement | Cancelled after 3 s, within [limits](../docs/python.md#connect) |
| For `01/01/26`, `load` suggested `--date-format '%d/%m/%Y'`, and with it stored the year 26 | Refused; the error names `%y` |
| Two concatenated files loaded with the second header as a row, and every column as `VARCHAR` | Refused |
| `load wh.rates --create` created a second table beside `rates` | Refused. Other commands still report only `TABLE_NOT_FOUND`. |
| The errors for a workbook and for UTF-16 named no cause, or a wrong one | They name it |
| An endpoint with `http://` asked for DuckDB's `httpfs` extension; a missing endpoint did not mention profiles | Both have a specific error |
| The progress bar showed 20% after 25 s of a query that takes about 29 s | A large local input has more weight; not tried again |
| `make package` built all unit tests, and failed after 12 minutes because one did not compile | It builds only the product |
| `splitplan pins` listed a pin after Ctrl-C, which looked like a leak | Documented: an idle coordinator pins the latest snapshot |
| The progress bar stays at 0% until a remote task ends | Unchanged |
| Selecting a nearly unique text column for 1,674 rows took 20.7 s, and 5.9 s in plain DuckDB, on a loaded machine. In another run, the client used 4.1 s of CPU time, and DuckDB 11.4 s. | Unchanged |

The year defect appeared only when the suggested option was applied. A check of error messages should follow each remedy and
compare the loaded rows.
