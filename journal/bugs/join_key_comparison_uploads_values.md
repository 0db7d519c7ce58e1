# join_key_comparison_uploads_values

**Found by.** An independent tester (a model) of the last fixes.

**Symptom.** `p.code = p.memo`, where `p.code` is also a join key, uploads the values of `memo` in a window, above a
`DISTINCT` or above a shared CTE. `EXPLAIN` shows it.

**Cause.** `local_expressions.cpp` calls `CanRevealOperands` without the join keys, so it finds that ids
suffice. `AssignOpaqueIds` then merges the column's domain with the key's, which needs values.

The same happened to a column that was compared with one that the cluster computes on, and in `coalesce(p.memo, p.code)`.

**Fix.** The checks above an input let every comparison of two columns pass, and the input decides with its join keys. Under
`as_needed` it takes every such comparison, because later moves decide which columns are values. A `COALESCE` of several columns moves too.

**Cost.** In a join condition, a comparison of two local columns is uploaded as a Boolean `value` instead of two ids, except under `keys_only`.

**Not covered.** A comparison with a join key of another local input has no input that could compute it. `EXPLAIN` shows the
`value`, and `keys_only` refuses it.

**Test.** `tests/privacy/test_join_key_comparison_uploads_no_values.py`
