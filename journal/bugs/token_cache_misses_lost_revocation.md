# A coordinator that missed a revocation accepted the token after old catalog disks returned

**Found by** an independent tester of disks, catalog and upgrades, a model.

**Symptom.** A coordinator was paused during `token revoke`, and the catalog then restarted with older disks. That
coordinator accepted the token, and the other refused it.

**Cause.** The old disks brought back the token version that the coordinator had cached, so it kept its records. It also
skipped the search for a lost change whenever a record was equal to the cached one.

**Fix.** `ValidateCache` clears the cache after 2 s without a validation, and `GetRecord` searches for a lost change
whenever it reads the catalog.

**Rejected.** Comparing etcd's term: two starts from copies of one disk reach the same term.

**Cost.** After a catalog interruption of 2 s, the first call with each token lists the object store. A faster restart was
still missed; see [revoked_token_reads_after_old_disks](revoked_token_reads_after_old_disks.md).

**Test.** `tests/security/test_token_cache_sees_lost_revocation.py`.
