# starved_coordinator_keeps_clients

**Found by.** An independent tester (a model) of the fix of [busy_coordinators_close_in_turn](busy_coordinators_close_in_turn.md).

**Symptom.** An idle coordinator that was starved for a second time kept its clients, and a query of 17 ms took 365 ms.

**Cause.** That fix suspended the detection for an hour, whatever had caused the starvation.

**First fix.** The suspension applied only while the process used a fifth of a core or more. The test passed in two whole runs and then failed 29 times
in a row: the coordinator used 0.7 to 1.6 of 32 cores during the pauses, probably for stopping and waking its threads, and so counted as busy.

**Fix.** The suspension is gone, because [the measure of starvation now omits the process's own load](../coordinator-health.md).

**Test.** `tests/failover/test_clients_leave_starved_coordinator.py`. It is the tester's case without its two skips for a loaded machine,
and with the pauses and timeout of `tests/fault/test_whole_hosts.py`.
