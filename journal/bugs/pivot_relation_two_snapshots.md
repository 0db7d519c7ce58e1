# pivot_relation_two_snapshots

**Found by.** An independent tester (a model) of the fixes of the client, the planner and views.

**Symptom.** A `PIVOT` without an `IN` list in Python's `connection.sql` took its columns from the snapshot of that
call, and its values from that of the fetch. `execute` was not affected.

**Cause.** DuckDB creates the `ENUM` of the labels at once, and the relation is lazy. Every later use of the relation
bound the old labels.

**Fix.** `PivotLabels` keeps the `CREATE TYPE` of each such `ENUM`, and the snapshot that it read. A statement that
names the `ENUM` pins the head. If that is another snapshot, the labels are computed again under this pin, on a second
connection. A data frame in the source is the one that the relation holds. If the labels differ, a fetch that directly follows
the relation's creation reads the snapshot of its labels. Any other statement fails with `SCHEMA_CHANGED`.

**Options that we rejected.**
- Keeping the first pin makes the relation stale for ever, takes the session backward, and blocks collection.
- An error when the head has moved would fail most fetches beside a writer.
- DuckDB has no hook for the lookup of a type, and the bound plan does not mention it. A default generator sees only
  lookups that miss, and a dropped type breaks `relation.filter`. So the name is found in the statement's SQL, which
  DuckDB shows only to `OnPlanningError`: the first attempt to plan is failed on purpose.

**Mistakes on the way.** Replacing the labels misnamed the values (pivot_relation_misnames_values). A flag for hidden SQL
that was never reset made every later statement bind twice, which emptied pipes. We first kept the last reference to a data frame, but a relation keeps the first. The forced
error also left the cached schemas unverified, so the second attempt failed after `add-column`.

**Cost.** Each part of a remote `PIVOT` is planned twice. A relation runs the query of its labels again whenever a commit
came between. The labels do not see uncommitted changes of local tables. A relation must be created again once
its labels have changed.

**Test.** `tests/snapshots/test_pivot_relation_reads_one_snapshot.py`
