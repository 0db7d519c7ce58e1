# two_restore_claims_block_both_backups

**Found by.** An independent tester (a model) of the fix of [resumed_restore_overwrites_other_backup](resumed_restore_overwrites_other_backup.md).

**Symptom.** A restore was paused before its claim, while that of another backup claimed the bucket and crashed. The first was refused, and afterwards so were both.

**Cause.** A refused restore left its claim.

**Fix.** It deletes that claim. Each command has its own key, because a shared one could be deleted while another restore of the same backup relies on it.
A crash between the refused claim and its deletion still leaves both refused, and the backup then needs a new cluster.

**Cost.** One object for each repetition of a restore.

**Test.** `test_refused_restore_does_not_block_the_interrupted_one` in `tests/backup/test_resumed_restore_spares_other_backup.py`
