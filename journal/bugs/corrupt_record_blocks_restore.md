# A corrupt commit record blocked `catalog restore`

**Found by.** A model, by reading. Reproduced by overwriting a record and erasing the catalog.

**Symptom.** `catalog restore` fails with `CORRUPT_OBJECT` and the record's key. The scrub had reported nothing.

**Cause.** A restore needs every record, and the scrub read only segments and manifests.

**Fix.** A scrub pass ends with the commit records, and stores a missing or corrupt one again from the catalog. It never
replaces an intact record. Below the horizon, it stores a missing record only if its batch has no fingerprint, because a
collection stores the fingerprint before it deletes the record.

**Rejected.** Skipping the record in the restore: that loses the batch id, and a repetition would apply twice. Deleting a
repaired record that a collection has expired meanwhile: a catalog that is lost at that moment also lacks the record, and
the deletion would lose a commit. Such a leftover is a true commit, and `VerifyCatalog` lists past it.

**Cost.** Two requests for each record in a pass; 16 records count as one object toward the rate limit. A record that is
damaged after the last pass still needs a backup if the catalog is lost too, since both copies are then gone.

**Tests.** `tests/catalog/test_restore_with_corrupt_record.py`, `ScrubberTest`.
