# demotion_repeats_cut_off_worker

**Found by.** An independent tester (a model) of the fix of [correction_waits_for_cut_off_worker](correction_waits_for_cut_off_worker.md).

**Symptom.** With two workers, one of them cut off from the object store, overlapping corrections tried that worker twice, and took 43 to 73 s.

**Cause.** An attempt's index selected from an order that another rewrite's demotion had changed since the previous attempt.

**Fix.** In its first round of attempts, a rewrite skips the workers that have reported `UNAVAILABLE` to it.

**Failed attempt.** Skipping them in every round would have sent all later attempts to an unreachable worker, as a tester saw by reading.

**Cost.** None.

**Test.** `tests/failover/test_demotion_avoids_cut_off_worker.py` and `RewritePlacementTest`
