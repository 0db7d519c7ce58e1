# An ordered DISTINCT aggregate lost its order in a recursive CTE

**Found by** an independent tester of execution, a model.

**Symptom.** `array_agg(DISTINCT x ORDER BY x)` in a correlated subquery of a recursive term was unsorted above about
100,000 values.

**Cause.** A worker replaces the call's order by one sort of the input, which only its own hash aggregate preserves.
That operator is not installed below a delim join, and delim joins reach a worker in recursive terms.

**Fix.** `SortAggregateInputs` skips everything below a delim join.

**Cost.** DuckDB sorts each such group separately.

**Tests.** `tests/sql/aggregates/test_ordered_distinct_aggregate_in_recursion.py`.
