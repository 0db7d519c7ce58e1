# limit_takes_later_union_branch

**Found by.** An independent tester (a model) of the first fix of [nested_union_all_loses_branch](nested_union_all_loses_branch.md).

**Symptom.** Below a join, a `LIMIT` above a nested `UNION ALL` kept rows of later branches in about 30% of executions. SQL allows that, but DuckDB keeps the first rows.

**Cause.** That fix disabled batch indexes, so DuckDB planned a streaming limit, for which the branches race.

**Fix.** The batch indexes are corrected instead.

**Cost.** None.

**Test.** `tests/sql/limits/test_limit_takes_first_union_branch.py`
