# concurrent_create_refuses_append

**Found by.** An independent tester (a model) of the core.

**Symptom.** Of two `load --create` commands that started before their table existed, the second failed with `SCHEMA_MISMATCH` if its file had another column
order or inferred type. It succeeded if it started later.

**Cause.** It had stored its rows with its own inferred schema, and that error is not retryable.

**Fix.** `load` reports the retryable `COMMIT_CONFLICT` there. It does not start again by itself, because its input can be a pipe.

**Cost.** The repetition stores the rows again.

**Test.** `tests/loading/test_concurrent_create_appends.py`
