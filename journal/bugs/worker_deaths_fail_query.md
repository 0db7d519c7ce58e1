# worker_deaths_fail_query

**Found by.** An independent tester (a model) of the known leads on hangs.

**Symptom.** Four unrelated worker deaths during one long task fail the query with `WORKERS_CRASHED`.

**Cause.** The crash count was reset only for scan tasks, and the coordinator could not tell a killed worker from a
crashed one.

**Fix.** A worker that has restarted itself after a fatal signal says so in the metadata of its responses. A loss that is
over 10 s old no longer counts once its worker has answered without that mark. After three losses the task runs on the
workers that it has lost, so a task that provokes the kernel's OOM killer reaches no others while one of them is usable.

**Rejected.** Resetting the count by time alone, which would let a plan that crashes after 12 s end nine workers.

**Cost.** One optional metadata key. A task that has its worker killed after more than 5 s, under a service manager that
restarts it, can do so nine times instead of three. Workers that never return under their names still count.

**Test.** `tests/failover/test_query_survives_worker_deaths.py`, `tests/unit/coordinator/retry_policy_test.cpp`
