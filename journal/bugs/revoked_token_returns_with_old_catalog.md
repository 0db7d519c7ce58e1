# A revoked token returned with old catalog disks

**Found by** an independent tester of the leads on lost data, a model.

**Symptom.** If no commit followed a `token revoke` or `ungrant`, a restart of the catalog on older disks undid it
without an error.

**Cause.** Only commits left a trace in the object store, so such a catalog counted as current.

**Fix.** Each change of a token raises its revision in the catalog, and stores an empty object with that revision before
it is acknowledged. A coordinator that loads a record lists the later revisions, and treats the token as revoked if the
catalog lacks one.

**Rejected.** Refusing the whole catalog, which would stop the warehouse and end every other token too.

**Cost.** One listing per token and coordinator after any change of a token. While the object store is down, a
revocation applies but reports `UNAVAILABLE`, and other changes fail. A token whose lost change was a grant is revoked
too. The listing asks one endpoint.

**Test.** `tests/security/test_token_stays_revoked_with_old_catalog.py`.
