# exclusion_keeps_cut_off_worker

**Found by.** An independent tester (a model) of the fix of [partial_partition_fails_shuffles](partial_partition_fails_shuffles.md).

**Symptom.** Of two workers, the first reached neither the second nor the object store. A shuffle failed with `UNAVAILABLE` after about 100 s.

**Cause.** Both workers were excluded, and the query then always kept the first.

**Fix.** It keeps the one on which the fewest of its tasks have failed.

**Cost.** None.

**Test.** `tests/failover/test_exclusion_removes_cut_off_worker.py`
