# resumed_restore_overwrites_other_backup

**Found by.** An independent tester (a model) of recent fixes.

**Symptom.** A `backup restore` was paused, another database's backup was restored, and the first command resumed. It overwrote the record at the
horizon. After a later `catalog restore`, `gc` deleted live segments.

**Cause.** A restore checked for an empty database only before its copy. 0bb36cd made that worse: it accepted a second backup after the first had stored records.

**Fix.** 0bb36cd is undone, so a restore's first record keeps out other backups. The check is repeated after the copy, after the fingerprints
and before the last record.

**Open.** A pause after one of those checks and before the first record, which includes the writing of the fingerprints, still lets the resumed
command write. In the test, its horizon then makes `catalog restore` fail. The long phase, the copy, is safe.

**Rejected.** A lock with a lease ends during the pause. A lock without one would refuse every other backup after a crash, which is
[interrupted_restore_blocks_older_backup](bug-interrupted_restore_blocks_older_backup.md). Conditional copies, as for
[commits](bug-paused_commit_enters_replaced_bucket.md), would cover the records but not the deletions of horizons and fingerprints; they were not built.

**Cost.** Three more listings in a restore, and that other bug is partly open again.

**Test.** `tests/bugs/lost_data/test_resumed_restore_overwrites_other_backup.py`
