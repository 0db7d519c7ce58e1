# expired_batch_gets_schema_advice

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** A load was repeated after `table add-column` and the expiry of its batch id. It got `SCHEMA_MISMATCH`, and adding the column to the file, as
advised, changed the digest and loaded the rows twice.

**Cause.** The lookup of [repeated_batch_after_schema_change](repeated_batch_after_schema_change.md) ran only for an id that the catalog still had.

**Fix.** Before it reports `SCHEMA_MISMATCH`, `load` looks up the batch with its digest, which finds an expired one.

**Cost.** One more call before that error.

**Test.** `tests/commits/test_expired_batch_after_schema_change.py`
