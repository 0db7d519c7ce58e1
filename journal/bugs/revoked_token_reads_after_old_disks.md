# revoked_token_reads_after_old_disks

**Found by.** CI at `cd6d4e7`, once. The same test had passed in the earlier complete runs.

**Symptom.** A token was revoked, and the catalog then restarted on disks from before the revocation. The revoking coordinator
refused the token, but a second one kept accepting it.

**Cause.** A regression of 8516a7b, which kept cached records when the token version changed. The old disks restored the version
that the record had been cached under. The cache was cleared only after a gap of 2 s, a new term or a lower revision, and a log
showed a restart with none of them: a gap of 1.7 s, term 3 before and after, and revision 24 before and after.

**Fix.** `ValidateCache` clears the cache whenever the term changes or the answering member has a new connection, which is the test that
`Database` applies to the head. That also covers a revocation that is made and lost between two validations.

**Rejected.** Comparing modification revisions, or counting failed calls: both miss a restart that fits between two validations.

**Cost.** After an election or a reconnection, the first call with each token lists the object store.

**Test.** `tests/security/test_token_cache_sees_lost_revocation.py`. The two tests without a pause are races: they failed in 4 of 24
runs before the fix and in none of 24 after it.
