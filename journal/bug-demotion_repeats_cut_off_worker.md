# demotion_repeats_cut_off_worker

**Found by.** An independent tester (a model) of the fix of [correction_waits_for_cut_off_worker](bug-correction_waits_for_cut_off_worker.md).

**Symptom.** With two workers, one of them cut off from the object store, overlapping corrections tried that worker twice, and took 43 to 73 s.

**Cause.** An attempt's index selected from an order that another rewrite's demotion had changed since the previous attempt.

**Fix.** A rewrite skips the workers that have reported `UNAVAILABLE` to it while another remains.

**Cost.** None.

**Test.** `tests/bugs/promises/test_demotion_repeats_cut_off_worker.py` and `RewritePlacementTest`
