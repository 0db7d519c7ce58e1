# A repeated deletion was acknowledged after its rollback

**Found by.** An independent tester, a model, who tested storage and views.

**Symptom.** A load that only deletes, repeated with its batch id after a rollback or re-creation, printed its first
result while the rows were still there.

**Cause.** The committer asked whether the table still contains a commit only if that commit had added rows.

**Fix.** `IsCommitUndone` is asked for every repeated commit, including schema changes and deletions that matched
nothing. A drop counts as undone if a rollback has restored a state from before it, but not if the table was created
anew.

**Cost.** None.

**Tests.** `tests/corrections/test_deletion_batch_after_rollback.py`, `tests/commits/test_repeated_commands.py`.
