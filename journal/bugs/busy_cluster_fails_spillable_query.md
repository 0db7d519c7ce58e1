# busy_cluster_fails_spillable_query

**Found by.** An independent tester (a model) of isolation and access.

**Symptom.** An `EXCEPT` that succeeds alone can fail with `LIMIT_EXCEEDED` beside another user's queries.

**Cause.** The size of the task only decided whether DuckDB's hash aggregate spilled. When it does, it pins two blocks
of 256 KiB for each of 256 partitions, which exceeds a grant of 112 MiB however few rows it holds.

**Fix.** The last run of a task that has exhausted its memory uses 16 partitions
(`containment/aggregate_partitions.hpp`). Earlier runs keep 256, because each partition must fit in memory afterwards.

**Cost.** Such a task runs up to five times, and so does one that cannot succeed.

**Test.** `tests/scheduling/test_spillable_query_finishes_on_busy_cluster.py`
