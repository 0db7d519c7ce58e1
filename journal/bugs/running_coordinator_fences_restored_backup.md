# running_coordinator_fences_restored_backup

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** After `backup restore` beside a running coordinator, every query failed with `was fenced by a restore`, also after a
restart, if the lost database had a higher `catalog_epoch` than the restored one.

**Cause.** `HeadVerifier` kept the lost database's last position, and stored its epoch as a fence in the new catalog. It also wrote the
record of its head to an emptied bucket, where `backup restore` would take it for a database.

**Fix.** That of `restore_keeps_old_snapshot_ages.md`. A missing record is written only if the bucket has the database's id.

**Cost.** One more request to the object store when a coordinator finds a head without a record.

**Test.** `tests/catalog/test_snapshot_ages_after_restore.py`, and `DatabaseReplacementTest` in `storage_test`.
