# join_key_comparison_uploads_values

**Found by.** An independent tester (a model) of the last fixes.

**Symptom.** `p.code = p.memo`, where `p.code` is also a join key, uploads the values of `memo` in a window, above a
`DISTINCT` or above a shared CTE. `EXPLAIN` shows it.

**Cause.** From the code: `local_expressions.cpp` calls `CanRevealOperands` without the join keys, so it finds that ids
suffice. `AssignOpaqueIds` then merges the column's domain with the key's, which needs values.

**Fix.** None. The bug is open, and no fix has been tried yet.

**Test.** `tests/bugs/security/test_join_key_comparison_uploads_values.py`
