# A nested subquery read a correlated CTE through the wrong column

**Found by** an independent tester of loading and public bug reports, a model.

**Symptom.** A `LATERAL` query whose correlated CTE is read by a nested `EXISTS` failed with `INVALID_PLAN`. If the
columns have equal types, there is no error and the result is wrong, as in plain DuckDB 1.4.3.

**Cause.** DuckDB joins the CTE's correlated columns to the first correlated columns of the nested subquery, whichever
those are. Below an uncorrelated join or filter it does not join them at all, so the subquery sees the CTE's rows for
every outer row.

**Fix.** `RejoinCorrelatedCtes` traces each correlated column to its origin. It corrects the join if the subquery has
that column. Otherwise it adds the column to the subquery's correlation, and to each grouping, window and join on the
way. A first version corrected only the existing joins, and a test with a self-join of the CTE showed the second fault.

**Cost.** Where the column cannot be added, the statement fails with `UNSUPPORTED` instead of a wrong result: through a
set operation, a further subquery, a right or full join, or an uncorrelated `LIMIT` or total of the CTE. Replacing the
reference by the CTE's definition avoids that.

**Tests.** `tests/sql/subqueries/test_correlated_cte_in_lateral.py`.
