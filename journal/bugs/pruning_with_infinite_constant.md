# Pruning dropped rows on which adding an infinite constant gives NaN

**Found by** an independent tester of the known leads on SQL, a model.

**Symptom.** `WHERE bound + 'inf'::DOUBLE = 'nan'` found no rows.

**Cause.** The sum of opposite infinities is NaN, the greatest value, so adding an infinite constant is not monotonic.

**Fix.** Addition and subtraction need a finite constant, as multiplication already did.

**Cost.** Such a predicate prunes nothing.

**Tests.** `tests/sql/expressions/test_pruning_with_infinite_constant.py`.
