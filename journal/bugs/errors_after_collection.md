# errors_after_collection

**Found by.** An independent tester (a model) of execution.

**Symptom.** A query or correction whose pin or lease expired could report `OBJECT_NOT_FOUND` instead of a retryable
error. A repeated rollback could report `SNAPSHOT_NOT_FOUND` after it had committed.

**Cause.** Planning was outside the check of retention, and a correction passed on a worker's error. The rollback pinned
its source before it looked up its batch id.

**Fix.** `CheckNotCollected` (storage/retention_check.hpp) turns a missing object into the retryable `SNAPSHOT_EXPIRED`
if the horizon has passed the snapshot. A query's check now covers planning, a correction also checks its writer's
lease, and a rollback looks up its batch id first.

**Cost.** One catalog read after a missing object.

**Test.** `tests/storage/test_errors_after_collection.py`
