# correction_waits_for_cut_off_worker

**Found by.** An independent tester (a model) that recorded histories under faults.

**Symptom.** While one worker was cut off from the object store, each correction that started on it took 19 to 49 s instead of 0.5 s.

**Cause.** `RewriteClient` started on a random worker and remembered no failure.

**Fix.** `RewritePlacement` moves a worker to the end of the failover order for 5 minutes if it reported `UNAVAILABLE` for a rewrite that another worker then
completed. It applies to corrections, merges and views. It is ignored while it covers more than half of the workers, as it can after an outage of the whole store.

**Cost.** A worker that has recovered runs no rewrites of that coordinator for up to 5 minutes. During a partition, the rewrites that start on the worker before
the first has failed over are still slow, once per coordinator and 5 minutes.

**Test.** `tests/failover/test_correction_avoids_cut_off_worker.py` and `tests/unit/coordinator/rewrite_placement_test.cpp`.
