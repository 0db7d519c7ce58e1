# A lateral range with step 0 dropped its input row

**Found by** an independent tester of the known leads on SQL, a model.

**Symptom.** `FROM wh.t, range(0, 5, step)` omitted the rows with step 0, where DuckDB fails.

**Cause.** The planner replaces the table function by the scalar function, which returns an empty list for that step.

**Fix.** The step passes through a `CASE` that raises `interval cannot be 0!`, unless a bound is NULL.

**Cost.** One comparison for each input row.

**Tests.** `tests/sql/subqueries/test_lateral_range_with_zero_step.py`.
