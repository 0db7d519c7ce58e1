# `keys_only` refused an expression over a join key

**Found by** an independent tester, a model, as a regression of 043b70e.

**Symptom.** `sum(greatest(p.route_id, 3)) OVER (ORDER BY id)` failed with `UPLOAD_POLICY_VIOLATION`, although `route_id` is
uploaded as a join key.

**Cause.** The expression moved to the client to hide an operand that the cluster receives anyway, and its result became a `value`
column.

**Fix.** A move that serves only privacy is skipped if the expression reveals no column other than the fragment's join keys.

**Cost.** One more exposure analysis for each fragment with a local input.

**Test.** `tests/privacy/test_join_key_expression_is_accepted.py`
