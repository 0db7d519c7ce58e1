# exclusion_leaves_only_cut_off_worker

**Found by.** An independent tester (a model) of the fix of [exclusion_keeps_cut_off_worker](exclusion_keeps_cut_off_worker.md).

**Symptom.** Two of three workers reached neither the third nor the object store. A shuffle failed with `UNAVAILABLE` after about 100 s.

**Cause.** A failed fetch excluded the healthy worker together with a cut-off one. The query used an excluded worker only if no other was left.

**Fix.** It runs on one excluded worker if that has had fewer task errors than every worker that is not excluded.

**Cost.** Such a query took 49 and 86 s on a loaded machine. After unrelated errors on all other workers, a query with an exclusion runs on one worker.

**Test.** The cases with three workers in `tests/failover/test_exclusion_removes_cut_off_worker.py`, and `tests/unit/coordinator/fetch_failures_test.cpp`.
