# queued_loads_repeat_outage_in_turn

**Found by.** A developer (a model), from a lead.

**Symptom.** With the object store paused, a query on 200 uncached columns was still waiting after 400 s.

**Cause.** A worker has as few as 8 loader threads, and each queued load of a small column repeated up to 40 s of retries.
Only loads of 16 MiB or more shared a failure.

**Fix.** Every queued load receives the slow `UNAVAILABLE` failure of one that ran meanwhile. The query fails after about
2 minutes.

`load` noticed a failed upload only after it had written four more segments, and now does at its next row group. That was
found by reading, and has no test.

**Cost.** A waiting load can fail, and its task be retried, although the object store has just returned.

**Test.** `tests/object_store/test_queued_loads_share_outage_timeout.py`
