# large_loads_repeat_outage_in_turn

**Found by.** An independent tester (a model) of the fixes of the worker.

**Symptom.** During an object store outage, 20 queries on large uncached columns failed one after another, the first
after 192 s.

**Cause.** The fix of the worker's memory limit admits large loads in turn, and each held its reservation through 15 s
of retries.

**Fix.** `SharedOutage` gives a slow `UNAVAILABLE` failure to the loads that were waiting, as it does for queued
rewrites.

**Cost.** A waiting load can fail, and be retried, although the object store has just returned.

**Test.** `tests/object_store/test_large_loads_share_outage_timeout.py`
