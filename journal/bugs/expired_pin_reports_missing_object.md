# expired_pin_reports_missing_object

**Found by.** An independent tester (a model) of writes.

**Symptom.** `compact` and view builds reported `OBJECT_NOT_FOUND` after their pin had expired.

**Cause.** They passed on a worker's error without checking the horizon.

**Fix.** `CheckNotCollected` (storage/retention_check.hpp) turns a missing object into the retryable `SNAPSHOT_EXPIRED`
if the horizon has passed the snapshot. Compaction, in the background too, and view updates call it.

**Cost.** One catalog read after a missing object.

**Test.** `tests/snapshots/test_expired_pin_is_reported.py`
