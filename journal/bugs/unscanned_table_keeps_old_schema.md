# unscanned_table_keeps_old_schema

**Found by.** An independent tester (a model) of the fixes of the client, the planner and views.

**Symptom.** After `add-column`, a prepared statement kept the old columns of a table that it names but does not scan,
as in a `DESCRIBE` subquery.

**Cause.** The coordinator checks only the schemas of scans, and a plan with any download was not bound again.

**Fix.** A statement has an unscanned table if it looked up more tables than its bound plan scans, or if a bound table
is in no remote plan. It then pins the head and compares the schema version itself, when it is planned and at each
execution, and is bound again if that differs. Binding every prepared statement again was rejected: Python prepares each
statement, so it would read a pipe twice.

**Cost.** Such a statement takes a leased pin, which is two more round trips.

**Test.** `tests/snapshots/test_unscanned_table_has_current_schema.py`
