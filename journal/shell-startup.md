# Start-up time of `splitplan sql`

**Problem.** A local-only query on a 1.3 MB file took 219 ms through `splitplan sql -c` and 93 ms in DuckDB's shell. The
bound is 5%. Mean CPU time of 20 runs on a loaded machine:

| Command | CPU, ms |
|---|--:|
| DuckDB, `SELECT 1` | 68 |
| DuckDB, `LOAD` (108 libraries) | 160 |
| DuckDB, `LOAD` and `ATTACH` | 188 |
| `splitplan --version` (136 libraries) | 97 |
| DuckDB, the query | 138 |
| `splitplan sql -c`, the query | 319 |

## Options

- **Defer only the connection.** It would save 28 ms of 180. Not built.
- **Load gRPC lazily from the extension.** The generated messages need Protobuf when the extension is loaded, and every
  module uses them. Static libraries are not available. Not built.
- **A small entry point (chosen).** `bin/splitplan` links only the C library, runs `sql` itself and executes
  `libexec/splitplan-main` for the rest. It costs 3 ms instead of 97, for remote queries too. `--as-needed` was not enough:
  linked against the modules' archives, it still needed DuckDB and gRPC. It lists five objects instead.
- **Bind the statement, and load the extension if that fails.** A remote query would sniff its files twice and consume a
  pipe, and `SHOW TABLES` binds without an error. Rejected.
- **Parse the statement (chosen at first).** A second extension, which links only DuckDB, loads the main one unless the text is one
  query whose tables are all regular files or globs. If that query then fails to bind, the shell is started again with the
  warehouse, which covers a CTE that shadows a remote table, our settings, and the hints for CSV files. `SELECT 1` still
  connects, because it is the conventional test of credentials.

| State | CPU time relative to DuckDB (95% confidence) |
|---|---|
| Before | 2.3 |
| Entry point and parsing | 1.08 (1.01 to 1.11); in another series of 100 pairs, 7 ms more than 129 |
| With the [dialect hint](client-cpu.md) | 0.92 (0.85 to 0.97) |

The last step is an unrelated saving that applies only to unquoted CSV files. Other small inputs kept the 7 ms, which is
at or just over the bound, and scripts still loaded the extension.

## Scripts

A shell cannot be started again after a script's first statement has run, and classifying every kind of statement would
repeat the binder. The small extension now attaches the warehouse inside the running shell, through a second connection,
and has DuckDB plan the statement again. That is the option rejected above, with an answer to each objection:

| Objection | Answer |
|---|---|
| A remote query sniffs its files twice | A script that names `wh` attaches at its start. Without the prefix, a count took 195 ms of CPU time against 196 ms with it. |
| The first attempt consumes a pipe | A file system hook ends the attempt before it opens one |
| `SHOW TABLES` binds without an error | A plan that scans `duckdb_*` or `pragma_*` attaches too |

We assumed that only catalog errors could be cured by attaching. That broke `AT (VERSION => n)` on a table without the
prefix, which is a binder error.

Little of the remaining 7 ms could be removed, but DuckDB spends 11% of a small query's process time destroying its
instance. The extension skips that unless there is a database file, a spill directory, a log or an attached warehouse.

| Grouping a 360 KB Parquet file, 20 to 40 alternating pairs on a loaded machine | CPU time relative to DuckDB |
|---|---|
| Before | 1.05 |
| Without destroying the instance | 0.97 |

We first judged that by CPU time alone. After a large query it made the wall time *worse*, probably because the kernel frees
on one thread what DuckDB's threads free in parallel: 1.11 times DuckDB's for 2 GB, and 1.07 for 300 MB. Skipping only
below 128 MiB of peak memory brought the latter to 0.98, in 26 pairs on an idle machine.

Separately, the extension loaded the AWS SDK without calling it: the linker satisfied the shared libraries' references to
libstdc++ with an object of our S3 client. With `--as-needed` and libstdc++ first it loads 100 libraries instead of 127,
and `sql -c "SELECT 1"` fell from 178 to 148 ms of CPU time.

## Conditional statements and pipes

We also assumed that an unknown table is always an error. `DROP TABLE IF EXISTS` and `ALTER TABLE IF EXISTS` bind without one,
so a script ignored them for a remote table. They now attach if the binder found no table.

A pipe could not be inspected, because reading it to its end would block a program that waits for each result. If the writer
closes it within 10 ms, as `echo` and `cat` do, `tee(2)` now copies the script without consuming it. `FROM range(3)` from a pipe
fell from 204 to 87 ms of CPU time; DuckDB took 88 ms (medians of nine alternating runs on a loaded machine).

## A small load

Appending a 1.3 MB CSV file took 436 ms of CPU time against DuckDB's 212 ms, measured in the same way. `load` started two DuckDB
instances with 16 threads and every extension each. It now starts one thread per MiB of input, and the encoding instance loads
only Parquet. Together, and with the new check of line ends, that gives 316 ms; they were not measured separately.
`splitplan pins`, which only loads the libraries and makes one call, takes 143 ms of that. A separate program without the AWS
SDK would load fewer libraries, and was not built.

## Measuring 5%

The machine has no hardware counters, and under load the CPU time of one 2 GB scan varies so much that 30 pairs leave an
interval of about 8% on each side. Cachegrind's instruction counts are not affected by load. With one thread and the
extension loaded, a 105 MB file took 3.44 billion instructions against DuckDB's 3.58 billion, after subtracting the
start-up of 0.43 and 0.11 billion.

## CSV and JSON without the shell

The shell prints nothing for an empty JSON result and cuts text at `chr(0)`. We printed a marker before each result and rewrote the shell's
output, which every dot command that prints or redirects could defeat.

| Option | Outcome |
|---|---|
| Recognize more dot commands | Tried twice. Each fix left further cases |
| Wrap each query in `COPY ... TO '/dev/stdout'` | Not built: it cannot take `EXECUTE` or `RETURNING`, and changes the text of nested values |
| A program that links only DuckDB, runs the script and writes the results | Chosen. It loads the same small extension, so the warehouse is still deferred. Dot commands are refused |

Its output equals the shell's byte for byte in a test of 19 kinds of value. The exceptions are `chr(0)`, the banner of `EXPLAIN`, and
a decimal such as `.50`, which was not valid JSON.

A million rows of two columns took 0.27 s of CPU time as CSV and 0.33 s as JSON, against the shell's 1.24 s and 1.34 s, with equal output
(medians of three alternating runs on a loaded machine).
