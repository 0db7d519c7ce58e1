# long_in_list_blocks_remote_filter

**Found by.** An independent tester (a model) of recent fixes.

**Symptom.** `WHERE id < 100 AND udf(depot) IN (...)` with five or more values failed with `DOWNLOAD_LIMIT_EXCEEDED`, or downloaded the
whole table. So did `NOT IN`.

**Cause.** DuckDB rewrites such a list to a mark join below the whole filter. That join runs on the client, and so did every predicate above it.

**First fix.** `PushFiltersBelowClientInLists` moves the filter's other predicates and `IN` lists below that join. A predicate above a projection,
such as a view's, is repeated there. The cluster keeps the rows on which a fallible predicate fails, and the client repeats it, because the
list can be its guard. The mark join stays, so a list of thousands of values is still a hash lookup, and the limit of raw rows still applies.

**Failed attempt.** The first version also moved predicates that read local columns. They then uploaded values, and `keys_only` refused
queries that it had answered. Those predicates stay on the client.

**Second fix.** That join is now a step of `PullUpClientFunctions`, so it also follows `ORDER BY ... LIMIT`.
Under `keys_only` it does so only above the tables of one warehouse.

**Open.** DuckDB copies the readers' filters into a shared CTE as one `OR`, where the call gets the arguments of every row.
A predicate that is not provably safe in the cluster also stays on the client: see [in_list_guard_skips_casts](in_list_guard_skips_casts.md).

**Cost.** A fallible predicate, or one above a projection, is evaluated in the cluster and again on the downloaded rows.

**Test.** `tests/downloads/test_long_in_list_keeps_remote_filter.py`
