# paused_commit_enters_replaced_bucket

**Found by.** A developer (a model), in the audit for `restore_keeps_old_snapshot_ages.md`.

**Status.** Writes and changes of the catalog are fixed. One deletion request that is delayed after its check is open.

**Symptom.** A coordinator is paused while its bucket and catalog are replaced under the same names and credentials. Each of these was run:

| Pause | Effect after it |
|---|---|
| In a commit | Its record entered the new bucket. A first commit overwrote the record of the restored database. |
| In a commit, before its manifest | The manifest made the empty bucket pass for the database's, which then received the id. |
| Before a collection's horizon | The restored catalog's horizon passed its head, and no commit succeeded. |
| Before its deletions | It deleted the backup's segments, manifests and records, which have the same keys after a restore. |
| Before its expiry of batch ids | The restored catalog lost its batch ids, and a repeated load was applied again. |

**Cause.** Object keys do not contain the database id, and a check of the id is not atomic with a later request.

**Fix.** `BucketWriter` makes each write with a fixed key a `CopyObject`, whose source only the database's bucket has: `database_id/ID` for an
empty object, and otherwise an object that is staged before a check of the id. If the copy fails in the right bucket, a `PutObject` follows
a new check. Garage 2.2.0 needs that: it gives a copy the current time, not one after the key's previous version, and so drops it after its
clock has jumped back. The id is also checked before each attempt of a deletion, and a check that took over 5 s is repeated. A collection's
catalog transactions compare the id. A first commit obtains the id before it writes its record.

**Rejected.**

- A multipart upload that is created before the check. By Garage's source, its content is always a data block, so `table drop` would fail on a
  full disk, and it cannot be empty. It also survives the deletion of every object of a bucket.
- A database id in each record. A foreign record can overwrite an acknowledged one, which no reader can undo.

**Open.** A deletion of up to 100 keys still applies if the network or a pause delays it between its check and its arrival. So does the
`PutObject` after a failed copy. Garage's `DeleteObjects` reads only the keys of a request, so neither a version id nor an ETag can make it
conditional, and a restored object has the same ETag anyway. The collector cannot spare the keys, because it does not know which backups exist.
Two approaches were not built. New keys for restored objects need a rewrite of every manifest and tree node, and end the sharing of objects with
earlier backups. Signatures that expire before a restore copies anything depend on the wall clocks of both stores.

**Cost.** A commit record takes six requests instead of two, by a tester's count, and a deletion one more for each 100 keys. A first commit that cannot
verify the bucket fails before its record instead of after it.

**Test.** `tests/commits/test_paused_commit_skips_replaced_bucket.py`. The delivered deletion is expected to fail.
