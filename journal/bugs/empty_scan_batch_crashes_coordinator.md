# empty_scan_batch_crashes_coordinator

**Found by.** An independent tester (a model) of the clients.

**Symptom.** A cacheable aggregate over a scan in batches crashed every coordinator if pruning left the last batch
empty.

**Cause.** The empty batch's task was cached without row groups, and the cache's merger took the maximum of that empty
list.

**Fix.** A task without row groups is not cached.

**Cost.** None.

**Test.** `tests/containment/test_coordinator_survives_empty_scan_batch.py`
