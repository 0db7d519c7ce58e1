# A discarded commit counted as committed after a second restore

**Found by.** A model, by reading `storage/catalog_restore.cpp`. Reproduced with a paused coordinator.

**Symptom.** A load was acknowledged and added no rows. Its first attempt had been interrupted by a `catalog restore`,
batch ids had expired, and the catalog had been restored again.

**Cause.** A fenced coordinator can store its commit record after the restore's listing. No catalog lists that record, so
no collection deletes it. `SelectChain` dropped it only because the restore's own record had the same snapshot id. Once
that record had expired, the next restore took the late record, with its batch id, for an old commit.

**Fix.** Before a collection deletes a restore's record, it stores the empty object `epoch_starts/EPOCH/SNAPSHOT`. The
listing for a restore omits the records of earlier epochs from that snapshot id on.

**Rejected.** Keeping the restore's record, because `ProbePositions` relies on records that expire in order. Dropping
all earlier epochs when an epoch lacks its first record, because a restored backup has such a log. Deleting the late
record in a collection, because the record can arrive after it.

**Earlier releases.** They expire a restore's record without storing that object. So if the catalog's oldest commit is of
a later epoch than 1 and is no restore, a collection stores `epoch_starts/EPOCH/1`, which omits all earlier epochs. This
needs the catalog: if that is lost before the first collection after the upgrade, the bucket alone cannot tell a late
record from the batch of a restored backup. A unit test that deletes the object stands for the earlier release.

**Cost.** Up to two empty objects for each restore, and one more listing in a restore. After a restore, a collection
makes one more request to the catalog and to the object store. Earlier releases ignore the objects.

**Tests.** `tests/commits/test_fenced_record_stays_discarded.py`,
`FencedRecordStaysDiscardedAfterRestoreRecordExpires`, `FencedRecordStaysDiscardedIfEarlierReleaseExpiredRestoreRecord`.
