# view_rebound_after_add_column

**Found by.** An independent tester (a model) of storage and views.

**Symptom.** After `add-column` of a name that a view used as an alias or a struct field, every query and compaction of
the table failed, or the view supplied the wrong column.

**Cause.** The view's text was bound against the table's current schema, and one view's binding error failed the query.

**Fix.** `ResolveView` binds the text against only the columns that it named at creation (`base_column_ids`), and checks
the result against the stored columns. A view that fails is skipped by queries, compaction and `suggest`, and reported
by `list` and `EXPLAIN`.

**Rejected or failed.** Storing the last column id at creation would not help views that are already stored, and a
rollback reuses column ids.

**Cost.** Parts that an earlier release built after such an `add-column` cannot be told from correct ones; the changelog
says to create those views again.

**Test.** `tests/views/test_view_after_add_column.py`, `tests/upgrade/test_stored_unusable_views.py`
