# interrupted_restore_blocks_older_backup

**Found by.** An independent tester (a model) of the operator's tools, as a lead from reading the code.

**Symptom.** After an interrupted `backup restore`, the restore of an older backup failed with `the commit record of snapshot_id=3 is missing`.

**Cause.** The first restore left its horizon, and the highest horizon counts. It also left its fingerprints of expired batches, which
would have refused batches that the older backup lacks as already committed.

**Fix.** A restore deletes the horizons above its snapshot and the fingerprints that its backup lacks.

**Open.** If the first restore left commit
records that the older backup lacks, the cluster is still refused as not empty, before any change.

**Failed attempt.** 0bb36cd let the second restore delete those records. A first restore that was only paused then overwrote the second's; see
[resumed_restore_overwrites_other_backup](bug-resumed_restore_overwrites_other_backup.md). It was undone.

**Cost.** Two more listings in a restore.

**Test.** `tests/bugs/promises/test_interrupted_restore_blocks_older_backup.py`
