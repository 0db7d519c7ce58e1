# Expressions with 1 month and with 30 days were merged

**Found by** a developer, a model, during the audit of `Expression::Equals`.

**Symptom.** `SELECT d + INTERVAL 1 MONTH, d + INTERVAL 30 DAY` returned the first value twice, as in plain DuckDB
1.4.3. So did aggregates and windows, `1 day` beside `24 hours`, and 0.0 beside -0.0.

**Cause.** `Expression::Equals` compares constants as SQL does. DuckDB uses it to share subexpressions, aggregates and
windows. The planner also used it for partition keys, orders, `DISTINCT` arguments and pruning operands.

**Fix.** If a statement has constants that compare equal but differ, they pass through placeholder calls that carry
their text, during optimization and again in windows. The planner and the worker use `AreIdentical`. DuckDB's binder
merges aggregates before any pass runs, so `getvariable` binds a value with an interval or a zero as a cast of its text.
So does an execution of a prepared statement, for parameters that equal another one. The audit of the tests for determinism also found that a stage which keeps one of several equal intervals
counted as deterministic; it no longer does. One that keeps 0.0 or -0.0 still does.

**Open.** Python's `execute` binds its parameters without preparing the statement, and DuckDB calls no callback that has
their values. Two aggregates that differ only in 0.0 and -0.0, or in two `duckdb.IntervalValue`s, are merged there. A
`timedelta` is not affected. We read the source for three other ways, and implemented none: an aggregate's bind callback
sees neither `FILTER` nor `ORDER BY`; the optimizer callback cannot tell a merged call from a repeated one, so it cannot
refuse it; and a second bind with a changed statement would read a pipe twice.

Two `UNION` variables that hold 1 month and 30 days get one value: their text does not name the member.

**Cost.** In such a statement, DuckDB treats those constants as volatile, and moves fewer predicates.

**Tests.** `tests/bugs/inherited/test_equal_constants_are_merged.py`.
