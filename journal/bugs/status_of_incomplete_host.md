# The status omitted processes that had never started

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** After a first `deploy up` timed out before it started the worker, `cluster status` exited with 0.

**Cause.** A node entered `cluster.json` only with its first process.

**Fix.** `up` first records its nodes under `unstarted_processes`, and the status lists them as not running.

**Cost.** None.

**Test.** `tests/deployment/test_status_of_incomplete_host.py`.
