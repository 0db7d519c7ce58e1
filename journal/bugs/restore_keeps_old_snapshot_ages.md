# restore_keeps_old_snapshot_ages

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** A coordinator kept running while the catalog and the bucket were lost and a backup was restored. Retention was then 0
in effect: a collection erased a table that had been dropped 2 s earlier.

**Cause.** The coordinator kept the lost database's `HeadTimeline`, whose snapshot ids the restored one reuses, and stored it in the new catalog.

**Fix.** `HeadVerifier` remembers the first database id. Once the catalog and the bucket agree on another, every check fails, and the
coordinator destroys all its services and creates them again. That also discards the last log position, the writable format version and
the state that is keyed by table id. Snapshot ages and fences are stored only in a catalog with the remembered id. `backup restore` stores
a new id itself, so a catalog and a bucket without any id can be old disks, and must pass the check of the last position before they get one.
Workers need no change: they key their caches by object key or by content.

**Rejected.** Clearing the timeline when `catalog_epoch` changes: two restores of one backup have the same epoch.

**Cost.** Each coordinator closes its connections once after a replacement. A check after a restart of the catalog makes one more request to the object store.

**Open.** `paused_commit_enters_replaced_bucket.md`

**Test.** `tests/catalog/test_snapshot_ages_after_restore.py`, and `DatabaseReplacementTest` in `storage_test`.
