# The gateway

## Problem

Plans cannot be exchanged between DuckDB versions, so DuckDB 1.4.3 was the only client. A prototype of PostgreSQL's protocol answered the CSV join, but no tool could
browse it. The targets were at most 2 ms over the Python client for a small query, half its rows per second, and 400 connections.

## Decisions

No alternative below was built unless it has numbers.

| Question | Choice | Rejected |
|---|---|---|
| Process | `libexec/splitplan-gateway`, which loads the extension like any client | `splitplan-main` has the protobuf messages and the workers' allocator hooks. A process for each connection would isolate crashes, but repeat gRPC and the extension, about 60 MB resident against 3.1 MB. |
| Sockets and TLS | OpenSSL's BIO interface, with a thread for each connection | Asio is not in the environment, and an event loop gains nothing while DuckDB's calls block. |
| Threads of DuckDB | An instance plans for all cores but starts no thread. Every 10 ms, the server lends shared helpers to a busy instance with queued tasks. | A pool for each instance is 12,800 threads at 400 connections. `count(DISTINCT)` of a CSV file of 6 million rows took 0.6 to 1.0 s for 2.9 s of CPU time, and 1.5 s in `splitplan sql`, on a loaded machine. |
| File access | A file system of our own, a list of permitted statement types, and the locked configuration | `allowed_directories` permits writes, follows symbolic links and refuses relative paths. `enable_external_access = false` turns the file cache off. |
| `pg_catalog` | SQL definitions behind DuckDB's generators of default entries, over a few table functions | Creating about 50 views costs every connection time, and a rollback would remove them. DuckDB's own views have its type ids, and OIDs that change with each fetch of a schema. |
| PostgreSQL's dialect | One token pass removes `pg_catalog.`, and one pass over the parse tree adapts `~`, `LIKE`, `regclass` and array text | Matching statement texts breaks with each driver version. |
| Files as tables | A replacement scan, and a listing that describes only the files that the scan's filters select | A view binds its file when it is created, which reads a whole CSV file. |
| A second statement beside a cursor | Buffer the cursor's rows in DuckDB's spilling collection | A second DuckDB connection would not share the transaction's snapshot or writes. |

The catalog's columns and functions come from the statements that psql, pgJDBC, psqlODBC, SQLAlchemy and ibis sent to PostgreSQL 15 with `log_statement = all`.

## Results

[The manual](../docs/gateway.md#speed) has the table. The gateway's median was within 1.3 ms of the Python client's and never above it in three runs, and it delivered at least
as many rows per second as text. psycopg's conversion, not the gateway, bounds those: libpq alone receives three to four times as many.

One case misses the 2 ms: a parameter whose type must be inferred costs a round trip for the current schemas, 4 to 5 ms on the loaded machine. A named statement pays it once.
The cached schemas would avoid it, but after a table's replacement they could give a value the wrong type.

## Failures and wrong guesses

- **Untyped text is not safe as a literal.** Node sends every value so, and DuckDB rounded `charge_usd > '99.715'` to the column's scale: 0 rows instead of 20. pgJDBC
  appends a zone offset to a timestamp, which DuckDB applies and PostgreSQL ignores. Both now get an inferred type.
- `LogicalType::IsComplete` is false for every valid `DECIMAL` in DuckDB 1.4.3, which hid the first fix.
- Inferring the type of every untyped number added 5 ms to each lookup from Node. An integer now needs it only beside an arithmetic operator.
- DuckDB lists no temporary table among a statement's modified databases, so `ROLLBACK TO` first kept such a write.
- With 2 GiB and 32 threads, the `count(DISTINCT)` above ran out of memory. With 4 threads it completes.
- Recognizing a catalog query by its words gave a table with a column `pg_type` another meaning of `~`. The parse tree decides now.
- A statement with 20,000 CTEs grew DuckDB's parser for 277 s, until the process was killed. One with 1,000 took 2.9 GB. The limit of 500 covers only this
  case of memory outside `memory_limit`.
- A cursor on a cross product of remote tables delivered no row before it exceeded the download limit, presumably because a task's output is delivered only when it is complete.

## Open

- No BI tool has been run. Their generated SQL needs more of PostgreSQL's functions, such as `to_char`, and a decision on integer division.
- One connection's crash or memory ends all. A supervisor with a process for each user would contain it.
- `COPY FROM STDIN`, and savepoints that undo writes.

## Review

A review with psycopg and raw messages, on 2 workers and 2 coordinators, found these faults.

| Fault | Cause | Fix |
|---|---|---|
| 40 of 40 cancelled `COMMIT`s reported `57014` and were committed. So were 10 of 40 single `INSERT`s, 2 of 40 batches and 37 of 40 `CREATE TABLE`s. | The extension resolves the outcome, but DuckDB then throws for the interrupt. | Interrupts are deferred while a block ends. A single write reports `40003`. In 160 further attempts, no `57014` had a commit. |
| After a table was replaced with its columns reordered, a named statement with a parameter sent values under the old names. | Names were not compared, because the rewrite put a parameter's value into them. | The rewrite keeps the names, and they are always compared. |
| `$1 IS NULL OR price = $1` matched 1.25 for the text `1.254`. So did a tenth untyped parameter, and `VALUES (1), ($1)` rounded. | The guess was text, which DuckDB rounds as a literal. | One more binding with markers finds the type to which the text is cast. A first attempt looked for the constant's alias, which DuckDB does not set. |
| A CTE named like a file or a catalog view was ignored. | The rewrite qualified every such name. | It skips the names of CTEs. |
| `SET splitplan_batch_id = NULL` set the id `NULL`. | The word was read as text. | It resets the setting. |

Reading the code found three more: a write was committed before its `RETURNING` rows could fail, `DISCARD ALL` committed the start of its batch, and describing an
`IMPORT DATABASE` ran its statements.

Three stay open. In `name = $1 OR price = $1`, which PostgreSQL refuses, the first cast decides, so the parameter stays text and is rounded.
Running a single write in an implicit block would give its cancellation an exact outcome, but would lose the cluster's retry of conflicts and a repeated
batch's first row count; the extension should instead report the outcome of an interrupted statement. A table named like a file is hidden because looking it up would send every file name to the cluster.

No link, glob, `..` path, URL or `/proc` path read a marker file outside `--files`, and no statement wrote a file. A glob through a link does reveal whether a name exists outside, to the gateway's owner.
