# view_sum_of_case_without_else

**Found by.** An independent tester (a model) of storage and views.

**Symptom.** With a view, `sum(CASE WHEN ... THEN x END)` above a left join failed with `INTERNAL`.

**Cause.** The implicit `ELSE NULL` was multiplied by the row count. DuckDB binds that product to a constant of type
NULL, which went into a `DECIMAL` `CASE` without a cast.

**Fix.** Every product of the rollup is cast to the type of its sum.

**Cost.** None.

**Test.** `tests/views/test_view_sum_of_case_without_else.py`
