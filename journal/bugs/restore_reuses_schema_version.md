# restore_reuses_schema_version

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** After `backup restore` and two `add-column` commands in the other order, a session that had stayed attached
read each column under the name of the other.

**Cause.** A restore reuses snapshot ids, column ids and schema versions, and the coordinator compared a plan's columns
by id and type only.

**Fix.** It compares their names too, so the session gets `SCHEMA_CHANGED` and binds again.

**Cost.** None.

**Test.** `tests/catalog/test_restore_changes_schema_version.py`
