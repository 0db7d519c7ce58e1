# schema_change_disables_csv_fallback

**Found by.** An independent tester (a model) of the fixes of the client.

**Symptom.** After anyone created an unrelated table, the next query that needed the fallback reader of CSV files failed
with a binder error.

**Cause.** A statement has one rebind, and any change of the database's schemas used it up.

**Fix.** Only the tables that the statement looked up count. Enabling the fallback as well was rejected: the error can
be due to the schema alone, and the fallback must follow a real failure. So such a query still fails once after a change
of its own table; that test is marked as expected to fail.

**Cost.** None.

**Test.** `tests/bugs/promises/test_schema_change_disables_csv_fallback.py`
