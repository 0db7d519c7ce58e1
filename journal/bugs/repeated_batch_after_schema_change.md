# A repeated load failed after a schema change

**Found by.** An independent tester, a model, who tested loading.

**Symptom.** After `table add-column` or `table cluster-by`, repeating a committed load gave `SCHEMA_MISMATCH`.
Following the advice of that error and the next one loaded the rows twice.

**Cause.** The writer checked and stored the files before the commit looked up the batch id.

**Fix.** `BeginWrite` reports whether the id is committed. If so, the writer computes only the digest, and `FindCommit`
returns the first result. `BATCH_ID_REUSED` for other content now warns that another id would apply the batch twice.

**Rejected.** Sending a commit without segments for the lookup. If the id expired in between, it would commit an empty
batch.

**Cost.** One more catalog read per load. A repeated load no longer uploads its rows.

**Tests.** `tests/commits/test_repeated_batch_after_schema_change.py`, `tests/commits/test_repeated_commands.py`.
