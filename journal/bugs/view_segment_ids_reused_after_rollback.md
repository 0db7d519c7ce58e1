# view_segment_ids_reused_after_rollback

**Found by.** An independent tester (a model) of the core.

**Symptom.** After `table drop`, a rollback to an early snapshot and one to a later snapshot, a correction removed an
unrelated month from the answers of a view, or failed with `COMMIT_CONFLICT`.

**Cause.** The rollback of a dropped table restores a view with its old `last_entry_id`. The second rollback gave the
later trees that lower counter, so new entries reused their ids.

**Fix.** A rollback keeps the higher of the two counters. The counters of a table are restored with its trees under a
new `table_id`, so they do not have this fault.

**Cost.** None. A view that already has duplicate ids is not detected; the changelog says to create it again.

**Test.** `tests/views/test_view_after_rollback.py`
