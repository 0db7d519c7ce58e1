# Lateral functions and `ENUM` definitions downloaded raw rows

**Found by** an independent tester of the clients, a model, as a lead without a test.

**Symptom.** `FROM wh.shipments s, json_each(s.document) WHERE s.id < 5` downloaded the whole table. `CREATE TYPE ... AS ENUM (SELECT ...)`
and `PIVOT ... IN (SELECT ...)` downloaded a column with its duplicates.

**Cause.** DuckDB pushes no filter into a lateral join, and the semi-join reduction ran only for scalar client-only functions.
`CREATE TYPE` removes duplicates on the client.

**Fix.** The predicates and join keys that follow a lateral call are repeated below its download, under `TRY` if they can fail. The
cluster removes the repeated labels, and keeps the first row of each in a sorted query.

**Cost.** Those predicates are evaluated twice.

**What cannot be pushed down.** A nondeterministic CTE is downloaded whole if a client operator separates its readers. Its copies could differ, and the
cluster keeps no rows between two calls. Fixes of regressions also restored three downloads: an `ENUM` definition whose order can come from
a `UNION`, an `unnest` or a CTE, or whose deduplication would reveal a local column; a predicate or join key on a local column above a
lateral function; and a UDF in the sort key or offset of a `RANGE` frame.

**General fix.** Pushing each case down had caused wrong answers, so `FindRawDownloads` changes no plan. It marks each download of
rows that no aggregate, `DISTINCT` or `LIMIT` has reduced, if an operator above it can drop or aggregate them and the cluster has not
applied that operator's condition. While `splitplan_max_download_bytes` is 0, such a download is limited to 1 MiB, and the coordinator
sends nothing unless it fits. The error names the operator, the rewrites and the setting. Separately, an `ENUM` definition removes the
repeated labels in each remote branch of a `UNION ALL`.

**Cost of the limit.** A statement that filters or aggregates over 1 MiB of raw rows on the client, or passes them to a second warehouse,
needs the setting, even if it keeps every row; [only some filters count](upsert_with_sequence_is_refused.md). Up to 1 MiB is still downloaded for a tiny result. Below a streaming `LIMIT` the client
enforces the limit, so one batch and the 8 MiB stream window can arrive beyond it.

**Tests.** `tests/downloads/test_client_operators_download_no_raw_rows.py` and `tests/downloads/test_raw_downloads.py`.
