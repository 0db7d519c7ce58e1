# medium_query_waits_behind_long_queries

**Found by.** A developer (a model), while checking the fix of [short_query_waits_for_large_quota](short_query_waits_for_large_quota.md).

**Symptom.** After 80 long queries have started on a worker of one thread, queries that need 35 and 70 ms reach a timeout of 8 s, and the test's query one of 30 s.
One of 28 ms takes about 1 s. They also timed out before the exemption of that fix.

**Cause.** Read, not logged. The threshold is 16 ms. From 2 thresholds on, a query has the delay factor of the long ones, and neither their age nor an exemption from their quota.
So it runs after them, until each has become a background query at 32 thresholds. That takes 80 times 0.5 s.

**Fix.** [Size classes](../shortest-expected-service.md). The query still waits until the 80 queries of an unknown shape have left its class, which took 4 to 6 s in two runs.

**Test.** `test_medium_query_after_long_queries` in `tests/scheduling/test_long_queries_keep_threshold.py`.
