# Unaffected statements failed once after add-column

**Found by** an independent tester of the clients, a model.

**Symptom.** A statement with a data frame, an untyped parameter or a `PIVOT` failed with `SCHEMA_CHANGED` although it
did not use the new column.

**Cause.** The client bound the statement's text again, without its parameters, and on a thread on which Python finds no
variable.

**Fix.** The [check of the tokens](rebind_after_schema_change.md) needs no binding. A PIVOT is bound to the schemas
of [its pin](pivot_two_snapshots.md).

**Cost.** None of its own.

**Tests.** `tests/snapshots/test_rebind_after_add_column.py` and `tests/snapshots/test_statement_snapshots.py`.
