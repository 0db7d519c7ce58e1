# history_decodes_columns_on_coordinator

**Found by.** An independent tester (a model) of access and clients.

**Symptom.** Recording `WHERE body = 'a'` on a column of 300 KB documents took 1.8 GiB on the coordinator. On a JSON
column it logged `CORRUPT_OBJECT`.

**Cause.** To learn whether a column is a category, the history transcoded whole row groups. The type name JSON parsed
as an unresolved type, so the cast failed.

**Fix.** A column whose pages exceed 32 MiB in the row group, or that has a value above 4 KiB, is no category. The
others are sampled chunk by chunk from the Parquet reader, which does not expand a dictionary. JSON columns are skipped.

**Rejected or failed.** An execution guard would also interrupt the shared object store client.

**Cost.** The history keeps no literals of such columns.

**Test.** `tests/monitoring/test_history_decodes_no_columns_on_coordinator.py`
