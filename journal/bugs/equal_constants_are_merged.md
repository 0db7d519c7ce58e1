# Expressions with 1 month and with 30 days were merged

**Found by** a developer, a model, during the audit of `Expression::Equals`.

**Symptom.** `SELECT d + INTERVAL 1 MONTH, d + INTERVAL 30 DAY` returned the first value twice, as in plain DuckDB
1.4.3. So did aggregates and windows, `1 day` beside `24 hours`, and 0.0 beside -0.0.

**Cause.** `Expression::Equals` compares constants as SQL does. DuckDB uses it to share subexpressions, aggregates and
windows. The planner also used it for partition keys, orders, `DISTINCT` arguments and pruning operands.

**Fix.** If a statement has constants that compare equal but differ, they pass through placeholder calls that carry
their text, during optimization and again in windows. The planner and the worker use `AreIdentical`. DuckDB's binder
merges aggregates before any pass runs, so `getvariable` binds a value with an interval or a zero with a tag that holds its text.
An execution of a prepared statement binds parameters that equal another one as casts of their text. Text does not name
the member of a `UNION`, so such a parameter has its text as the alias of its type. The audit of the tests for determinism also found that a stage which keeps one of several equal intervals
counted as deterministic; it no longer does. One that keeps 0.0 or -0.0 still does.

Python's `execute` binds its parameters without preparing the statement, and only the callback for a binder error sees
their values. If an aggregate with such a constant has several references, `EqualParameters` fails the first attempt to
plan the statement, and the second at its first remote table. That callback then binds a copy with separated values.

**Rejected.** An aggregate's bind callback sees neither `FILTER` nor `ORDER BY`. The optimizer callback cannot tell a merged
call from a repeated one, so it cannot refuse it. Changing the statement would change its column names. We first rejected
any second bind because it would read a pipe twice, but pipes are replayed.

**Cost.** In a statement with such constants, DuckDB treats them as volatile, and moves fewer predicates. One that repeats
an aggregate of an interval or a float whose text holds `0.0` is bound up to three times, with one more round trip.

**Tests.** `tests/sql/expressions/test_equal_constants_stay_distinct.py`.
