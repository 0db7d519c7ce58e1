# An empty object stopped the scrub and backups

**Found by.** An independent tester, a model, who tested the operator's tools.

**Symptom.** The scrub retried an object of 0 bytes for ever, and `backup create --verify-all` failed with `UNAVAILABLE`
instead of replacing it.

**Cause.** The S3 client took every empty body for a response that had ended within its headers, and the scrub repeated
a failed key without limit.

**Fix.** An empty body with a `Content-Length` header is content, which then fails its checksum. The scrub defers a key
that the store cannot serve to the end of the pass, and tries it once more. A related lead was true: one damaged tree
node failed the listing, so no pass started. The scrub now skips that subtree, counts the node's manifest and verifies
everything else.

**Cost.** None. Segments below a damaged node are not verified until it is repaired.

**Tests.** `tests/storage/test_scrub_continues_after_empty_object.py`, `ScrubberTest`,
`S3ObjectStoreTest.ReadsEmptyObject`.
