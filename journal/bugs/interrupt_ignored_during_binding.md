# interrupt_ignored_during_binding

**Found by.** An independent tester (a model) of the clients.

**Symptom.** With the coordinators paused, `interrupt()` ended `SELECT *` after 11 to 12 s. Directly after a failed statement, a relation ignored it, and failed
with `UNAVAILABLE` after 30 to 43 s.

**Cause.** Each attempt of `RemoteSession::Call` is a blocking call. DuckDB leaves its interrupt flag set after a failed statement while it binds the
next relation, so the loop ignores a flag that was set at its start.

**Open.** No fix was tried. The first case needs a cancellable call. Clearing the flag for the second would lose an interrupt that arrives just before the call.

**Test.** `tests/cancellation/test_interrupt_during_binding.py`
