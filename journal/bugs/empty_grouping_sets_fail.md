# `GROUPING SETS ((), ())` failed with `INVALID_PLAN`

**Found by** an independent tester, a model, that replayed DuckDB's tests on remote tables.

**Symptom.** A statement with only empty grouping sets and no aggregate call was refused.

**Cause.** The aggregate operator had no columns, which plan validation rejects.

**Fix.** `CountEmptyGroupingSets` adds `count(*)`.

**Cost.** None.

**Test.** `tests/sql/aggregates/test_empty_grouping_sets.py`
