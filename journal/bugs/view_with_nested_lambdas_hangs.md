# view_with_nested_lambdas_hangs

**Found by.** An independent tester (a model) of writes.

**Symptom.** `materialized-view create` with 40 nested lambda functions in its filter never returned.

**Cause.** The filter was bound as a select item. DuckDB hashes each item, and hashes a lambda's body twice.

**Fix.** The filter is bound in a `WHERE` clause. Other clauses can nest 12 lambda functions, because the build query
has them in its select list.

**Rejected or failed.** The planning limits cannot end the hashing: it neither allocates nor evaluates an expression.

**Cost.** A stored view with deeper nesting outside `WHERE` is unusable.

**Test.** `tests/views/test_definition_with_nested_lambdas.py`
