# deploy_up_accepts_untracked_processes

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** A worker's data directory was replaced while the worker ran. `deploy up` reported the host as ready, although its own worker could not bind
its port and exited. `cluster status` then failed, and `cluster down` stopped nothing. No data is lost.

**Cause.** By the code, the old process answers the first readiness probe, and the launcher checks its own processes only after a failed probe.

**Open.** No fix was tried. A second check of the processes races with their exit, so the probe must identify the process that answers.

**Test.** `tests/deployment/test_deploy_up_refuses_untracked_processes.py`
