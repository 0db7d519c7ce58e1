# short_query_waits_for_memory

**Found by.** An independent tester (a model) of the known leads on hangs.

**Symptom.** A short query can wait 15 s or more beside large aggregates.

**Cause.** Logs of the run queue and of the reservations showed two. One was
[threshold_lags_behind_workload](threshold_lags_behind_workload.md), which is fixed. The other remains. Ten tasks
fill the pool and pause, and each new task revokes one of them. A task that has been revoked twice starts again only with a
grant, even if it needs 10 MiB. Up to 15 such tasks waited for the only grant. Its holder had been marked large while it waited,
and ran at a quarter of a core.

**Fix.** In part. [Memory goes to tasks in rank order](../memory-in-rank-order.md), and short queries use what the holder of a grant does not.
The test then passed three times, with a slowest query of about 7 s where we recorded it. A fourth run, beside a full build and test run, had one timeout, so the bug remains open.
That run had no log of the reservations.

**Test.** `tests/scheduling/test_short_query_gets_memory.py`
