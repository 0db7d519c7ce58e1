# A long IN list beside a cast failed above DISTINCT

**Found by** an independent tester of known leads on SQL, a model.

**Symptom.** `TRY_CAST(kind AS TINYINT) = 2 OR id IN (...)` with seven values, above `SELECT DISTINCT` in a join, failed
with `INTERNAL` or `INVALID_PLAN`.

**Cause.** From DuckDB's source: filter pushdown leaves a predicate that can fail directly below the `DISTINCT`, and the
list becomes a mark join there. The join order optimizer moves the predicate up again, but not the filter's projection
map, which drops the mark. A sort in the subquery has the same shape.

**Fix.** If a plan has such a list, a projection separates each join from a `DISTINCT` or a sort below it. The join order
optimizer moves no predicate through a projection. The list itself is optimized as before.

**Failed attempt.** It caused `hidden_in_list_is_not_optimized.md` and was undone.
A list of five or more values in such a predicate is hidden in a placeholder call during optimization, so it
gets no mark join.

**Cost.** In such a plan, a predicate that can fail is evaluated above the `DISTINCT` or sort.

**Tests.** `tests/sql/expressions/test_in_list_above_distinct.py`.
