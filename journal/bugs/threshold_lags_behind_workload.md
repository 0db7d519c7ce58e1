# threshold_lags_behind_workload

**Found by.** CI, in the control of [short_query_waits_for_memory](short_query_waits_for_memory.md). It had failed once
before, and that was wrongly attributed to the machine's load.

**Symptom.** Beside 29 sessions on a saturated worker, a query of 0.26 CPU seconds took 12 to 15 s, while the median was 0.3 s.

**Cause.** A log of the run queue showed it. The threshold for large queries starts at 10 ms and averaged 512 queries. At 8
queries per second it needed more than a minute to reach the workload's level. Until then, queries that were smaller than the
mean counted as large, with a delay factor of up to 300. The same lag follows any change from light to heavy queries.

**Fix.** A second average, over about 32 completed queries, is a lower bound on the threshold, up to 250 ms. Cancelled queries do not count.

For queries of over 250 ms per thread, the threshold still needs a few hundred of them, as docs/workers.md says. The first fix's unit test
covered such queries, and was replaced by one that does not.

**Failed attempt.** Shortening the one average to 5 s [let running queries inflate it](long_queries_inflate_threshold.md). A higher minimum
threshold was rejected without a run: it would delay the moment at which every runaway query becomes background.

**Cost.** The smallest of those queries no longer overtake the misclassified ones. In the test, on a machine with a load average of 270, the
slowest short query took 8.5 s, and the median rose to 6 s. The benchmarks were not repeated.

**Test.** `FollowsCompletedQueriesButNotRunningOnes` in `tests/unit/worker/run_queue_test.cpp`, and the unchanged
control in `tests/scheduling/test_short_query_gets_memory.py`.
