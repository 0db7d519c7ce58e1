# short_query_waits_for_memory

**Found by.** An independent tester (a model) of the known leads on hangs.

**Symptom.** A short query can wait 15 s or more beside large aggregates.

**Cause.** Logs of the run queue and of the reservations showed two. One was
[threshold_lags_behind_workload](threshold_lags_behind_workload.md), which is fixed. The other remains. Ten tasks
fill the pool and pause, and each new task revokes one of them. A task that has been revoked twice starts again only with a
grant, even if it needs 10 MiB. Up to 15 such tasks waited for the only grant. Its holder had been marked large while it waited,
and ran at a quarter of a core.

**Fix.** None for the second cause, and no code was tried. Waiting tasks could lend their priority to the holder, but all tasks would
still pass through one grant. The pool needs an admission rule that keeps it from filling with paused tasks.

With [size classes](../shortest-expected-service.md), fewer queries run at a time. The test then passed in one of two runs on a busy machine, so the bug remains open.

**Test.** `tests/scheduling/test_short_query_gets_memory.py`
