# backup_restore_not_repeatable

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** A `backup restore` that was interrupted just before it set the head refused its repetition.

**Cause.** The test for an empty database did not accept the `restore` record that the first attempt had stored.

**Fix.** While the catalog has no head, the test ignores `restore` records that follow the backup's head.

**Cost.** The repetition adds one more empty snapshot.

**Test.** `tests/backup/test_restore_is_repeatable.py`
