# nested_subquery_drops_try

**Found by.** An independent tester (a model) of the clients.

**Symptom.** `TRY(code::INTEGER) < b.route_id` inside two correlated subqueries failed with a conversion error.

**Cause.** `GuardCorrelatedComparisons` added a one-operand `COALESCE` for each enclosing subquery. Two of them around a `TRY` are the marker of `HideStatistics`, so
the user's `TRY` was removed with them.

**Fix.** An expression that has a guard gets no second one. By the code, a user's own `coalesce(coalesce(TRY(x)))` still looks like the marker.

**Cost.** None.

**Test.** `tests/sql/subqueries/test_nested_subquery_keeps_try.py`
