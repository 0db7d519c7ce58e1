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
