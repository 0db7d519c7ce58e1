# object_store_outage_timeout

**Found by.** An independent tester (a model) of the core under faults.

**Symptom.** With the object store killed or paused, a query failed only after 454 s or 1,111 s.

**Cause.** Three retry loops multiplied: 15 to 40 s per request, nine attempts per task and three per client call.
Rewrites made six attempts for each group of segments.

**Fix.** `RetryBudget` ends a loop once its failed attempts other than the longest have taken 14 s, so a slow failure is
repeated once and quick ones as before. Tasks, rewrites and client calls use it. A rewrite or merge batch starts no
further group after such a failure.

The first fix was incomplete: the pause test later failed once, after about 200 s. A head read goes through two nested
`BatchedCall`s, and at each a caller waited for the running invocation's 40 s failure and then repeated it. Queued
callers now receive the UNAVAILABLE error of an invocation that took 14 s or more. So do the rewrites that wait in a
worker's job queue.

**Rejected or failed.** A single attempt per task would fail queries when only one worker is cut off from the store.

**Cost.** A query fails sooner, with a retryable error, during an outage of one to several minutes, or if a task meets
two workers that are cut off.

**Test.** `tests/object_store/test_outage_timeout.py`, `tests/unit/coordinator/retry_policy_test.cpp`,
`tests/unit/storage/batched_call_test.cpp`
