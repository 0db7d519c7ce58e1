# interrupted_restore_blocks_older_backup

**Found by.** An independent tester (a model) of the operator's tools, as a lead from reading the code.

**Symptom.** After an interrupted `backup restore`, the restore of an older backup failed with `the commit record of snapshot_id=3 is missing`.

**Cause.** The first restore left its horizon, and the highest horizon counts. It also left its fingerprints of expired batches, which
would have refused batches that the older backup lacks as already committed.

**Fix.** A restore deletes the horizons above its snapshot and the fingerprints that its backup lacks.

The first fix still refused the cluster as not empty if the interrupted restore had left commit records that the older backup lacks. A restore now
stores `unfinished_restore` before its records, and deletes it after the last. If that key exists and every record is below the horizon,
no database has used them, and the next restore deletes them. Neither condition suffices: the key can outlive its restore, and a damaged database can
lack its last record. A restore that has stored its last record has left a whole database, which only the same backup can continue.

**Cost.** A few more requests in a restore.

**Test.** `tests/bugs/promises/test_interrupted_restore_blocks_older_backup.py`
