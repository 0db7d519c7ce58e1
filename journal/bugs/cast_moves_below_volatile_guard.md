# cast_moves_below_volatile_guard

**Found by.** An independent tester (a model) of the last batch of fixes.

**Symptom.** A cast failed on a row that a preceding predicate with a volatile UDF excludes.

**Cause.** `SeparateStablePredicates` moved every stable predicate below the volatile ones.

**Fix.** The operand is [evaluated in place](volatile_expression_evaluations.md), so no projection is added and no
predicate moves.

**Earlier, partial fix.**
A predicate that can fail, names one table and follows a volatile predicate stays behind it.

**Cost.** None.

**Test.** `tests/placement/test_cast_stays_above_volatile_guard.py`
