# catalog_cluster_id_is_not_unique

**Found by.** An independent tester (a model) of the last batch of fixes.

**Symptom.** `catalog restore` can replace a catalog of release 0.1.0 with another database that was created on the same
hosts, if it is given that database's bucket.

**Cause.** `IsCollectedHead` trusted etcd's cluster id, which depends only on the peer URLs.

**Fix.** The bucket's marker also names the catalog's oldest commit, by its time and random manifest key. A catalog
without a database id matches only if its history has that commit.

**Rejected.** A random `--initial-cluster-token` would not distinguish two databases that release 0.1.0 created.

**Cost.** A disk of release 0.1.0 is refused if it predates that commit, or if the bucket has only the earlier marker.
The operator then empties the catalog's disks before the restore, as the error says.

**Test.** `tests/upgrade/test_stored_catalog.py`
