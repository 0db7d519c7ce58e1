# concurrent_create_omits_columns

**Found by.** An independent tester (a model) of recent fixes.

**Symptom.** Two `load --create` commands overlapped. The second lacked the first's last column, and was committed with NULL for it, without `--allow-missing-columns`.

**Cause.** A commit accepts a prefix of the table's columns, for a concurrent `add-column`. It did so also for a writer that had never seen the table.

**Fix.** Such a writer must have every column. `load` reports a retryable conflict, and its repetition names the missing column.

**Cost.** None.

**Test.** `tests/loading/test_concurrent_create_keeps_columns.py`
