# One round trip and little client CPU for a warm query

## Catalog

DuckDB binds before it executes and cannot rebind once execution starts, so a schema check inside the one Execute call
comes too late to change the result's columns.

| Option | Round trips | Outcome |
|---|---|---|
| Describe the database before each statement | 2 | Always right. Used when DuckDB offers no rebind (the relational API) and when a statement binds every column of a table |
| Cache, and fail on a mismatch | 1 | `count(*)` would fail once after every added column |
| Cache, and on a mismatch bind the text again | 1 | Chosen. If the new binding reads no new column, the old plan is equivalent and is sent again with the new schema; otherwise the error is retryable |

### Schemas per table

Each check of the schemas described every table: 181 KB for a one-row `SELECT *` beside 60 tables of 100 columns, and now 437 bytes.

| Option | Outcome |
|---|---|
| One version for the database, and all schemas when it changes | Not built. Any new table would cost every client every schema |
| The tables that a statement names, with the checksum of each cached schema | Chosen. A prepared statement keeps those checksums in place of DuckDB's catalog version |

A table's first use costs a round trip, so `ATTACH` prefetches 16 KiB. The coordinator still walks its list of tables for each call.
The call is a new method, so a client of 0.2.0 keeps the old one.

## Waiting

The first download operator blocked inside `GetData`. The profile showed client CPU above wall time: DuckDB's calling
thread spins while another thread runs a task. Python also checks for Ctrl-C only between tasks. The operator now returns
`BLOCKED`, and a short-lived thread receives. Our first version of that hung on `interrupt()`: no task runs while the source
is blocked, so the receiving thread must watch the flag itself.

## Encoded uploads

A repeated query read its file from the parsed-file cache, built dictionaries, compressed and hashed, only to omit the
upload. The encoded input is now cached under a digest of the cache entry, the filters, the projections and the settings.
It is filled only by a scan of an immutable cache entry, never by the parsing scan, so an edit during a parse cannot leave
a wrong value in it. The cost is that the third query is the first to gain.

Client CPU in ms for a warm query from Python, 4 threads, 8 million remote rows, median of 7 to 15. The machine had a load
of 30 to 60 on 32 cores, so the figures are high and noisy.

| Version | q01 | q10 | q08 (4.6 million rows of the 2 GB file) |
|---|---|---|---|
| Blocking source | 36 | 83 | 751 |
| `BLOCKED` source | 16 to 18 | 32 | 553 to 656 |
| Encoded-input cache as well | 7 | | 11 |

A third of what remains is DuckDB planning the statement. A local-only statement is not measurably slower with the
extension attached: `SELECT 42` took 159 µs against 157 µs, and a million-row aggregate 8.0 ms against 8.2 ms (medians of
4,000 and 600 alternating runs).

Not tried: sorting a small upload by key, and dictionary-coding doubles. q02 uploads 465,544 bytes against q01's 150,023,
although its rate column has only about 1,000 distinct values.
