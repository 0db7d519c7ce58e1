# grouping_key_selected_twice

**Found by.** An independent tester (a model) of recent fixes.

**Symptom.** `SELECT k AS a, k ... GROUP BY GROUPING SETS ((a, m), (k))` and `ROLLUP (1, 2, 3)` returned NULL in one copy
of the key.

**Cause.** The [earlier fix](grouping_set_key_spellings.md) kept two identical selected keys apart, on the assumption
that they differ in a removed cast.

**Fix.** Two plain columns stay apart only if `GROUP BY` names neither by position or alias. In that case the binder would have made
one column of two equal spellings.

**Failed attempt.** Merging computed keys too changed `CUBE (a, b)` with both defined as `id % 3`, which DuckDB keeps apart.

**Cost.** A key that differs only in a removed cast and is named by position or alias merges, as in DuckDB 1.4.3.

**Test.** `tests/sql/aggregates/test_grouping_key_selected_twice.py`
