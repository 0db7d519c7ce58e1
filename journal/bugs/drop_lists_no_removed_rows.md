# drop_lists_no_removed_rows

**Found by.** An independent tester (a model) of the core.

**Symptom.** `splitplan_snapshots` listed 0 removed rows for `table drop`.

**Cause.** The count came from removed segments, and a drop lists none.

**Fix.** A drop records its table's row count, as a rollback does. Earlier records keep their 0.

**Cost.** None.

**Test.** `tests/commits/test_drop_lists_removed_rows.py`
