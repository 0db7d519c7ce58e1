# A batch from a Hive directory was not recognized after an upgrade

**Found by.** An independent tester, a model, who tested the operator's tools.

**Symptom.** A load from `region=north/` that ad3ebeb had committed gave `BATCH_ID_REUSED` when repeated after the
upgrade, with the advice to use a new id.

**Cause.** The content digest had come to include the Hive directories.

**Fix.** The writer also sends the digest without them, and the committer accepts it for commit records of format
version 1. The error no longer advises a new id.

**Rejected.** Accepting that digest for every record. The same bytes in another Hive directory would pass as a
repetition, and their rows would be lost.

**Cost.** None.

**Tests.** `tests/upgrade/test_parquet_batch_id_after_upgrade.py`, `tests/commits/test_repeated_commands.py`.
