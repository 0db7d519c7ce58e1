# One start on another cluster's bucket stopped that cluster

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** Cluster B, started once with A's bucket, left a commit record there. When A reached that id it refused all
calls, and `catalog restore` failed after fencing it.

**Cause.** A coordinator stored its head's record in any bucket that lacked it. Nothing said which database a bucket
held.

**Fix.** The first commit gives the catalog and the bucket one random id. A coordinator compares them before it writes a
record, collects or stores query history, and `catalog restore` does before it fences. Where either side has no id, as
after an upgrade or a restore, the bucket must hold the head's own commit record or manifest, and the id is then added.

**Rejected.** Comparing only commit records, because a busy database's early records have expired.

**Cost.** One more listing after each catalog election. Two empty clusters on one bucket are told apart only from the
first commit on, so first commits at the same instant can still collide: the store has no conditional writes. A location
of backups can hold those of several databases.

**Test.** `tests/object_store/test_wrong_bucket_spares_other_cluster.py`, `CatalogOfAnotherDatabaseChangesNothing` and
`DatabaseWithoutIdClaimsOnlyItsOwnBucket`.
