# Pruning dropped rows from a predicate on a negated unsigned column

**Found by** an independent tester of the planner, a model.

**Symptom.** `WHERE -quantity = 0` found no rows of a `UINTEGER` column that has zeros.

**Cause.** Negation counted as decreasing for every type, but for an unsigned type it wraps around.

**Fix.** It is not a monotonic call for unsigned types. A review of the other calls in `monotonic_calls.cpp` found only
[the infinite constants](pruning_with_infinite_constant.md).

**Cost.** Such a predicate prunes nothing.

**Tests.** `tests/sql/expressions/test_pruning_negated_unsigned.py`.
