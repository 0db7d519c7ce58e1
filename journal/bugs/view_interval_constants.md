# view_interval_constants

**Found by.** An independent tester (a model) of storage and views.

**Symptom.** A view with `INTERVAL 30 DAY` in a key, a state or its filter answered a query with `INTERVAL 1 MONTH`.

**Cause.** Matching used `Expression::Equals`, which compares constants with SQL equality. The same holds for 0.0 and
-0.0.

**Fix.** `AreIdentical` (`planner/expression_identity`) also compares the text of every interval and floating-point
constant. Matching, the deduplication of a view's own states and the rollup of one view from another use it. A stored
view in which two such states were merged no longer has the columns of its query, so it is reported as unusable and
skipped.

**Rejected or failed.** Comparing only the sequences of constants is not enough: `Equals` accepts the operands of `AND`
in any order, so `a > 1 month AND b > 30 days` would match `b > 1 month AND a > 30 days`. Expressions with such a
constant are therefore compared node by node.

**Cost.** A conjunction with an interval or floating-point constant inside one expression matches only in the same
order. A part that an earlier release rolled up from a view with the other interval cannot be detected; the changelog
says to create such views again.

**Test.** `tests/views/test_view_interval_constants.py`, `tests/upgrade/test_stored_unusable_views.py`
