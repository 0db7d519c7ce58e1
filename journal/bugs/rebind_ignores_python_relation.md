# rebind_ignores_python_relation

**Found by.** An independent tester (a model) of the fixes of the client, the planner and views.

**Symptom.** After `add-column`, a statement that named a Python relation by its variable kept the old meaning of an
alias once. The fix of `rebind_after_schema_change` caused this; c996b9a failed with `SCHEMA_CHANGED`.

**Cause.** The client decides from a statement's text whether a schema change can affect it, and the SQL that a
replacement scan supplies is in no text.

**Fix.** Replacement scans record that they supplied a subquery. Such a connection then verifies the schemas while it
binds.

**Rejected or failed.** Binding the statement again cannot tell a relation from a data frame, because neither is visible
to the second bind.

**Cost.** One more round trip for each later remote statement of that connection.

**Test.** `tests/python/test_rebind_uses_python_relation.py`
