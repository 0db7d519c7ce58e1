# `keys_only` let a local `DOUBLE` out as a join key

**Found by** an independent tester of the clients, a model.

**Symptom.** A correlated subquery that computed on a local `DOUBLE`, or a join of two local `DOUBLE` columns, ran under
`keys_only` and uploaded the values.

**Cause.** Ids cannot represent floating-point or nested equality, so the analysis called such a column a join key, and then
ignored its later uses.

**Fix.** An equality among local values only records that they are needed, and the analysis goes on. The column is a join key
if it is compared with a remote column, and otherwise a value.

**Cost.** `keys_only` refuses these queries.

**Tests.** `tests/privacy/test_keys_only_uploads_no_double_values.py`.
