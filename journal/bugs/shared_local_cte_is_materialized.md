# shared_local_cte_is_materialized

**Found by.** An independent tester (a model) of the second batch of fixes.

**Symptom.** A local CTE with two readers failed on rows that a reader's filter excludes, and uploaded the values of a
filtered column.

**Cause.** The attempt at `inlined_cte_leaks_local_values` materialized such CTEs, which keeps the readers' filters
above them.

**Fix.** That attempt is undone.

**Cost.** None remains: the later fix of `inlined_cte_leaks_local_values` keeps the inlining.

**Test.** `tests/privacy/test_shared_local_cte.py`
