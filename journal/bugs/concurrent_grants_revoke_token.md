# Concurrent grants revoked a token

**Found by** an independent tester of disks, catalog and upgrades, a model.

**Symptom.** A slow `token grant` overlapped two others that left the record unchanged. All succeeded, and the token then
counted as revoked.

**Cause.** For a token without a revision, `UpdateRecord` did not require that the revision was still absent. The slow
command lowered it from 2 to 1, and the object of revision 2 looked like a change that the catalog had lost.

**Fix.** The transaction requires the absence of the revision key. That condition arrived with the change that ties a
command to a lease, after the tester's build.

**Cost.** None.

**Test.** `tests/security/test_concurrent_grants_keep_token.py`.
