# schema_change_disables_csv_fallback

**Found by.** An independent tester (a model) of the fixes of the client.

**Symptom.** After anyone created an unrelated table, the next query that needed the fallback reader of CSV files failed
with a binder error.

**Cause.** A statement has one rebind, and any change of the database's schemas used it up.

**Fix.** Only the tables that the statement looked up count. After a binder error under an outdated schema, the
statement is bound once more under the current one before the rebind, and only an error of that binding enables the
fallback.

**Rejected attempt.** Enabling the fallback after the first error: it can be due to the schema alone.

**Cost.** One more binding in that case.

**Test.** `tests/csv/test_schema_change_keeps_fallback.py`
