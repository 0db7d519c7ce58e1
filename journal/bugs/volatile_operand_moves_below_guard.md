# volatile_operand_moves_below_guard

**Found by.** An independent tester (a model) of the second batch of fixes.

**Symptom.** A volatile operand of `nullif` behind `OR` or `CASE` was evaluated on the excluded rows, so a cast failed
and a UDF had further side effects.

**Cause.** The fix of `volatile_expression_evaluations` did not count `AND` and `OR` as guards, and trusted `CanThrow`
for UDFs.

**Fix.** The operand is [evaluated in place](volatile_expression_evaluations.md), so no projection is added and no
predicate moves.

**Earlier, partial fix.**
A guarded operand is projected only if it cannot fail and its only volatile calls draw random numbers.

**Cost.** None.

**Test.** `tests/placement/test_volatile_operand_stays_above_guard.py`
