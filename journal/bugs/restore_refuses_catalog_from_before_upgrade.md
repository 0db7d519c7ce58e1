# `catalog restore` refused a catalog disk from before the upgrade

**Found by** an independent tester of disks, catalog and upgrades, a model.

**Symptom.** The catalog returned with a disk of c996b9a whose head had been collected since. The restore and the
coordinators called the bucket another database.

**Cause.** A catalog without a database id matched a bucket only through the commit record or manifest of its head, and
collection had deleted both.

**Fix.** When a catalog receives the id, the bucket records its etcd cluster id, which the old disks also have. A catalog
without a database id matches if the bucket names its cluster and its head is below the horizon, with no record.

**Rejected.** Accepting every head below the horizon would let a restore with wrong settings fence another database.

**Cost.** One empty object. etcd derives the cluster id from the peer addresses, so another database's catalog also
matches if it has the same addresses, no database id and such a head.

**Test.** `tests/upgrade/test_stored_catalog.py`.
