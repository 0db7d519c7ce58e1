# `materialized-view drop` named a table without a grant

**Found by** an independent tester of isolation and access, a model.

**Symptom.** The `PERMISSION_DENIED` error gave a writer the name of the view's table.

**Cause.** Dropping and building a view used the general grant check, which prints the table name.

**Fix.** Their error names only the view.

**Cost.** None. View names are shared, so a writer can still learn that one is taken.

**Tests.** `tests/security/test_view_drop_hides_ungranted_table.py`.
