# A LIMIT lost rows after a worker loss in a cluster with relays

**Found by** an independent tester of execution, a model.

**Symptom.** After one relay group was paused and the other killed, a subquery with `LIMIT 60000` had 40,000 rows and no
error.

**Cause.** The merge stage gets its tasks once, for the groups that have scan tasks then. When the scan replaced lost
output, it created tasks for later batches in another group. Their rows counted towards the limit, but no merge task
read them.

**Fix.** The tasks of the first merged group also read every group that has no merge task. The audit found no other way
for a stage's tasks to change after its consumers exist: only a stage with a row limit is complete before it has all its
tasks, and partition ranges also cover empty partitions.

**Rejected.** Creating the consumers' tasks again, which would reuse unit ids.

**Cost.** After such a fault, one merge task reads across groups.

**Tests.** `tests/failover/test_limit_keeps_rows_after_worker_loss.py` and
`tests/unit/coordinator/task_requests_test.cpp`.
