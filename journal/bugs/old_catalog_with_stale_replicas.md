# An old catalog was accepted while stale replicas answered

**Found by** an independent tester of the leads on lost data, a model.

**Symptom.** With the catalog and one object store host on old disks, a second host behind and the third down, queries
answered from an old head, a load overwrote a commit record, and a fenced catalog acknowledged a commit.

**Cause.** The head was checked at one endpoint, whose two replicas could both lack the later records. One passing check
erased an earlier refusal.

**Fix.** A catalog member that starts from its own disk puts a random restart id in its etcd name. Before a coordinator
serves a catalog with an unconfirmed id, it lists the commit records at every endpoint and compares the head's record by
content. The catalog then records the id. A coordinator also never accepts a head below a record or fence that it has
seen, and stores a fence that it finds in the catalog.

**Rejected.** Asking every endpoint after each election or coordinator start, which would stop the warehouse whenever
one host with both a catalog member and an object store fails.

**Cost.** After a restart of the catalog without a quorum, including its first start and any restart of a single member,
coordinators answer `UNAVAILABLE` until every object store endpoint has answered once. A fence that no coordinator of
the old catalog ever saw can still be hidden by two stale replicas.

**Test.** `tests/catalog/test_old_catalog_with_stale_replicas.py`, and `FenceHoldsAfterReplicasForgetIt`.
