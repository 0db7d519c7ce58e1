# clock_jump_restores_older_backup

**Found by.** An independent tester (a model) of the core.

**Symptom.** After one `backup create` with a clock that was ahead, `restore` and `verify` chose that backup over later
ones.

**Cause.** A backup id starts with the command's time, and the default is the last id.

**Fix.** A new id gets a time after that of every id in the location.

**Cost.** One listing per backup. After such a jump, ids show a time that is ahead until the clock catches up. Backups
that are already out of order need `--backup-id`.

**Test.** `tests/backup/test_restore_takes_newest_after_clock_jump.py`
