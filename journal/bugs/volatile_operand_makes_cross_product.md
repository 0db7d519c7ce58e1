# volatile_operand_makes_cross_product

**Found by.** An independent tester (a model) of the second batch of fixes.

**Symptom.** A comma join whose key has a cast became a cross product if the same `WHERE` clause had `nullif(random(),
...)`.

**Cause.** The fix of `volatile_expression_evaluations` put a projection below the whole filter, and DuckDB pushes no
predicate that can fail through one.

**Fix.** The operand is [evaluated in place](volatile_expression_evaluations.md), so no projection is added and no
predicate moves.

**Earlier, partial fix.**
The predicates that are not volatile stay in a filter below the projection.

**Cost.** None.

**Test.** `tests/placement/test_volatile_operand_keeps_join.py`
