# backup_with_expired_pin

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** `backup create` reported `OBJECT_NOT_FOUND` after its pin had expired.

**Cause.** The listing of the snapshot's objects was outside the check of retention.

**Fix.** `CheckNotCollected` (storage/retention_check.hpp) turns a missing object into the retryable `SNAPSHOT_EXPIRED`
if the horizon has passed the snapshot. It covers the listing and the copy.

**Cost.** One catalog read after a missing object.

**Test.** `tests/backup/test_backup_with_expired_pin.py`
