# Batch ids crossed grants

**Found by.** An independent tester, a model, who tested access control.

**Symptom.** A writer could block, or detect, a batch id of a table on which it had no grant.

**Cause.** The catalog had one key per id for the whole database.

**Fix.** If an id belongs to a table that the writer has no grant on, the commit ignores it, and stores its own under a
key that includes the table. Lookups read both keys. A writer with both grants still gets `BATCH_ID_REUSED`.

**Cost.** One more key in the same catalog read. Earlier releases do not read the new key.

**Tests.** `tests/security/test_batch_ids_stay_within_grants.py`, `tests/commits/test_repeated_commands.py`.
