# deep_json_deadlocks_worker

**Found by.** An independent tester (a model) of the fixes of the client, the planner and views.

**Symptom.** A query on deeply nested JSON sometimes deadlocked its worker, after which every task that threw or was
interrupted hung.

**Cause.** The guard's timer fired while the unwinder was acquiring the lock of `dl_iterate_phdr`, and the handler's own
`backtrace` waited for that lock. The tester confirmed it in gdb.

**Fix.** Servers wrap `dl_iterate_phdr` in the scope in which ticks do nothing.

**Rejected or failed.** Suspending the guard only in `CanUnwindTo` would leave DuckDB's own stack traces exposed.

**Cost.** None measured.

**Test.** `tests/containment/test_workers_survive_deep_json.py`
