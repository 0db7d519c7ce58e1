# starved_coordinator_keeps_clients

**Found by.** An independent tester (a model) of the fix of [busy_coordinators_close_in_turn](bug-busy_coordinators_close_in_turn.md).

**Symptom.** An idle coordinator that was starved for a second time kept its clients, and a query of 17 ms took 365 ms.

**Cause.** That fix suspended the detection for an hour, whatever had caused the starvation.

**Fix.** The suspension applies only while the process uses a fifth of a core or more.

**Cost.** A repeated diversion starts 2 s later than the first.

**Test.** `tests/bugs/promises/test_starved_coordinator_keeps_clients.py`. It is the tester's case without its two skips for a loaded machine,
and with the pauses and timeout of `tests/fault/test_whole_hosts.py`.
