# long_query_starves_at_peak

**Found by.** An independent tester (a model) of the known leads on hangs.

**Symptom.** Beside 48 users with short queries, a scan of 3 s did not finish in 120 s.

**Cause.** Only the background class had a share. A query reaches it through the large class, in which it waited 300 to
1,200 times as long as a short one.

**Fix.** 10% of the CPU time is reserved for the oldest waiting large query. The background share rises from 8% to 20%,
because a five-minute query at 8% would exceed the default timeout of one hour.

**Rejected or failed.** Giving the large share out by priority would leave it to the queries just above the threshold,
whose factor is near 1.

**Cost.** On a saturated worker with both kinds of long query, short ones keep 70% of the CPU time instead of up to 92%.
Disk and object store reads are still ordered by priority alone.

**Test.** `tests/scheduling/test_long_query_finishes_at_peak.py`, `tests/unit/worker/run_queue_test.cpp`
