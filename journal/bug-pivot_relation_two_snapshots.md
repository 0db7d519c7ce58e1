# pivot_relation_two_snapshots

**Found by.** An independent tester (a model) of the fixes of the client, the planner and views.

**Symptom.** A `PIVOT` without an `IN` list in Python's `connection.sql` took its columns from the snapshot of that
call, and its values from that of the fetch. `execute` was not affected.

**Cause.** DuckDB creates the `ENUM` of the labels at once, and the relation is lazy. Every later use of the relation
bound the old labels.

**Fix.** `PivotLabels` keeps the `CREATE TYPE` of each such `ENUM`, and the snapshot that it read. A statement that
names the `ENUM` pins the head. If that is another snapshot, the labels are computed again under this pin, on a second
connection, and the statement is bound again. A data frame in the source is the one that the relation holds.

**Options that we rejected.**
- Keeping the first pin makes the relation stale for ever, takes the session backward, and blocks collection.
- An error when the head has moved would fail most fetches beside a writer.
- DuckDB has no hook for the lookup of a type, and the bound plan does not mention it. A default generator sees only
  lookups that miss, and a dropped type breaks `relation.filter`. So the name is found in the statement's SQL, which
  DuckDB shows only to `OnPlanningError`: the first attempt to plan is failed on purpose.

**Mistakes on the way.** We first kept the last reference to a data frame, but a relation keeps the first. The forced
error also left the cached schemas unverified, so the second attempt failed after `add-column`.

**Cost.** Each part of a remote `PIVOT` is planned twice. A relation runs the query of its labels again whenever a commit
came between. The labels do not see uncommitted changes of local tables. A view of such a relation fails with DuckDB's
"Contents of view were altered" once its labels have changed.

**Test.** `tests/bugs/wrong_answers/test_pivot_relation_two_snapshots.py`
