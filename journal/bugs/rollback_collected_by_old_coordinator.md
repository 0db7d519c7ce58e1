# rollback_collected_by_old_coordinator

**Found by.** An independent tester (a model) of the known leads on lost data.

**Symptom.** An old coordinator collected the segments that an acknowledged rollback had restored.

**Cause.** The rollback did not check which releases were running, and ad3ebeb's collection does not know rollbacks.

**Fix.** A rollback is refused while a node of an earlier release is registered. Otherwise it commits storage format
version 3, which an old coordinator that starts later refuses to read.

**Cost.** A rollback fails with `VERSION_MISMATCH` until the last old node has been upgraded or its registration has
expired. There is no downgrade after the first commit.

**Test.** `tests/upgrade/test_rollback_beside_old_coordinator.py`
