# resumed_restore_overwrites_other_backup

**Found by.** An independent tester (a model) of recent fixes.

**Symptom.** A `backup restore` was paused, another database's backup was restored, and the first command resumed. It overwrote the record at the
horizon. After a later `catalog restore`, `gc` deleted live segments.

**Cause.** A restore checked for an empty database only before its copy. 0bb36cd made that worse: it accepted a second backup after the first had stored records.

**First attempt.** 0bb36cd was undone, and the check was repeated after the copy, after the fingerprints and before the last record.
A pause between a check and the first record still let the resumed command write its horizon. After a restore of the *same* backup, the resumed
command also deleted the database's later horizons, as if an interrupted restore had left them. `catalog restore` failed in both cases.

**Fix.** After its copy, a restore stores `restores/BACKUP_ID/RANDOM` and lists that prefix. It stops if another id is there, so at most one backup's records
enter a bucket. A restore therefore has nothing to clean up and deletes only lower horizons. A resumed one writes what the other has written.

**Rejected.** A lock with a lease ends during the pause. A claim before the copy would refuse an older backup after the copy has found a corrupt object.
Conditional copies, as for [commits](paused_commit_enters_replaced_bucket.md), would cover the records but not the deletions.

**Cost.** One object and two more listings in a restore. Once a restore has finished its copy, the cluster accepts no other backup, which widens
[interrupted_restore_blocks_older_backup](interrupted_restore_blocks_older_backup.md): one of its tests is an expected failure again.

**Test.** `tests/backup/test_resumed_restore_spares_other_backup.py`
