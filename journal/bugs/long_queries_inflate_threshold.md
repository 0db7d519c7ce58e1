# long_queries_inflate_threshold

**Found by.** An independent tester (a model) of the first fix of [threshold_lags_behind_workload](threshold_lags_behind_workload.md).

**Symptom.** After 80 long queries had started on a worker of one thread, a query of 10 ms waited until its timeout of 40 s.

**Cause.** That fix averaged as few as 32 queries, and counted their service while they ran. Each long query raised the threshold by a tenth,
so all stayed typical and held the room for started tasks.

**Fix.** That change is undone. The short average counts only completed queries, and raises the threshold to 250 ms at most.

**Cost.** None beyond that of the other fix.

**Test.** `tests/scheduling/test_long_queries_keep_threshold.py` also checks
[short_query_waits_for_large_quota](short_query_waits_for_large_quota.md). `FollowsCompletedQueriesButNotRunningOnes` in
`tests/unit/worker/run_queue_test.cpp` checks this fix alone.
