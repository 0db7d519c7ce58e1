# worker_deaths_fail_query

**Found by.** An independent tester (a model) of the known leads on hangs.

**Symptom.** Four unrelated worker deaths during one long task fail the query with `WORKERS_CRASHED`.

**Cause.** The crash count is reset only for scan tasks.

**Fix.** None. The bug is open. A scan has a committed task of the same plan as evidence that the plan can run, and a
single long task has none. The coordinator cannot tell a killed worker from one that the plan crashes after 12 s, so
resetting the count by time alone would let such a plan end nine workers instead of three. A fix needs workers to report
the cause of their last exit.

**Test.** `tests/bugs/promises/test_worker_deaths_fail_query.py`
