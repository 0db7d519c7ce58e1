# view_with_folded_column

**Found by.** An independent tester (a model) of writes.

**Symptom.** A view with `WHERE 1 = 1 OR region = 7` was committed but could not be built. A rollback to a snapshot
without `region` kept it, and every query of the table failed.

**Cause.** `base_column_ids` was collected after the simplification, but builds and later bindings use the text.

**Fix.** The ids are collected before the simplification. `create` plans the build and the merge before it commits, and
a stored view that does not bind is skipped.

**Cost.** `create` plans two more queries. A stored view with a folded column is unusable until it is created again.

**Test.** `tests/views/test_view_with_folded_column.py`, `tests/upgrade/test_stored_unusable_views.py`
