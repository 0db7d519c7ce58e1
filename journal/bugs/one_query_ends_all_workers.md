# one_query_ends_all_workers

**Found by.** An independent tester (a model) of isolation and access.

**Symptom.** `list_where` of an empty selection, or a JSON function on a value nested 300,000 deep, crashed all three
workers in turn, and nothing restarted them.

**Cause.** `list_select` and `list_where` read element 0 of a child vector that has none. DuckDB's JSON functions
recurse without a limit.

**Fix.** The two list functions get a child with one NULL. The execution guard fails a query with `LIMIT_EXCEEDED` when
an allocation finds under 256 KiB of stack, and abandons a call that reaches the guard area without allocating. For the
faults that remain in DuckDB, a worker or coordinator that receives a fatal signal logs its stack and executes itself
again. The test harness fails a test whose servers did that, so the restart hides no crash.

**Rejected or failed.** A supervisor process would have changed the pid that `cluster.json`, service managers and the
fault tests signal. Handling only the guard page is not enough, because the deepest frame of an allocating recursion is
inside the allocator, which cannot be abandoned.

**Cost.** An unknown crashing query still restarts up to three workers before it fails with `WORKERS_CRASHED`. A
restarted server leaves no core dump, and keeps the nice value of the thread that crashed. A stack overflow on a thread
that has never run a guard still ends the process.

**Test.** `tests/containment/test_workers_survive_one_query.py`, `tests/deployment/test_crash_restart.py`
