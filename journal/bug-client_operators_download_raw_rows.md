# Lateral functions and `ENUM` definitions downloaded raw rows

**Found by** an independent tester of the clients, a model, as a lead without a test.

**Symptom.** `FROM wh.shipments s, json_each(s.document) WHERE s.id < 5` downloaded the whole table. `CREATE TYPE ... AS ENUM (SELECT ...)`
and `PIVOT ... IN (SELECT ...)` downloaded a column with its duplicates.

**Cause.** DuckDB pushes no filter into a lateral join, and the semi-join reduction ran only for scalar client-only functions.
`CREATE TYPE` removes duplicates on the client.

**Fix.** The predicates and join keys that follow a lateral call are repeated below its download, under `TRY` if they can fail. The
cluster removes the repeated labels, and keeps the first row of each in a sorted query.

**Cost.** Those predicates are evaluated twice.

**Still open.** A nondeterministic CTE is downloaded whole if a client operator separates its readers. Its copies could differ, and the
cluster keeps no rows between two calls. Fixes of regressions also restored three downloads: an `ENUM` definition whose order can come from
a `UNION`, an `unnest` or a CTE, or whose deduplication would reveal a local column; a predicate or join key on a local column above a
lateral function; and a UDF in the sort key or offset of a `RANGE` frame.

**Test.** `tests/bugs/security/test_client_operators_download_raw_rows.py`
