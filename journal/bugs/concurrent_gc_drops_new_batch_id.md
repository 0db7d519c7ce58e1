# A delayed collection deleted the batch id of a new commit

**Found by.** An independent tester, a model, who tested the core under faults.

**Symptom.** A collection paused while it expired an id, another expired it, and a new batch reused it. After the first
resumed, repeating the new batch loaded it again.

**Cause.** `Catalog::DeleteRecords` deleted the id's key unconditionally.

**Fix.** It reads the keys, and deletes those that hold the expired commit, on condition that they are unchanged.
`InsertRecords` had a related fault: two records with one id in one transaction put a key twice, which etcd refuses. It
now stores only the last one's id.

**Cost.** One more catalog read per 64 expired commits.

**Tests.** `tests/commits/test_gc_keeps_new_batch_id.py`,
`CatalogTest.ReusedBatchIdBelongsToItsLastRecord`.
