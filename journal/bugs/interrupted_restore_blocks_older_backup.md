# interrupted_restore_blocks_older_backup

**Found by.** An independent tester (a model) of the operator's tools, as a lead from reading the code.

**Symptom.** After an interrupted `backup restore`, the restore of an older backup failed with `the commit record of snapshot_id=3 is missing`.

**Cause.** The first restore left its horizon, and the highest horizon counts. It also left its fingerprints of expired batches, which
would have refused batches that the older backup lacks as already committed.

**Open.** If the first restore had finished its copy, another backup is refused before any change, with the id of the restore to repeat.
Until then, another backup is accepted.

**Failed attempts.** 0bb36cd let the second restore delete the first one's records. A smaller version deleted only its horizon and fingerprints.
In both, a first restore that was only paused then damaged the second's database; see
[resumed_restore_overwrites_other_backup](resumed_restore_overwrites_other_backup.md). Both were undone. The bucket cannot show whether a restore
has crashed or is paused.

**Test.** `tests/backup/test_older_backup_after_interrupted_restore.py`
