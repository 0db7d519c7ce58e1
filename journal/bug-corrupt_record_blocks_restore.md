# A corrupt commit record blocks `catalog restore`

**Found by.** A model, by reading. Reproduced by overwriting a record and erasing the catalog.

**Symptom.** `catalog restore` fails with `CORRUPT_OBJECT` and the record's key. The scrub had reported nothing.

**Cause.** A restore needs every record, and the scrub reads only segments and manifests.

**Fix.** None has been implemented. A restore cannot skip the record: it would lose the batch id, and a repetition would
apply twice. The scrub should compare each record with the catalog's copy and store that again. It must not store a record
that a concurrent collection has expired, because `ProbePositions` relies on records that expire in order.

**Test.** `tests/bugs/promises/test_corrupt_record_blocks_restore.py`
