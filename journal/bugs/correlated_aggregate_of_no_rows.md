# A correlated aggregate of no rows was NULL instead of 0

**Found by** an independent tester of loading and public bug reports, a model.

**Symptom.** A correlated `approx_count_distinct`, `regr_count` or `entropy` was NULL for an outer row without matches.

**Cause.** Decorrelation groups by the outer columns, and restores the empty result only for `count`. Running DuckDB's
aggregates on no rows showed these three as the only others that do not return NULL.

**Fix.** `RestoreEmptyAggregates` makes the join with the outer keys a left join, and reads the three through
`coalesce(..., 0)`.

**Cost.** None.

**Tests.** `tests/sql/subqueries/test_correlated_aggregate_of_no_rows.py`, and the fuzzer.
