# grouping_set_key_spellings

**Found by.** An independent tester (a model), who replayed DuckDB's tests of grouping sets.

**Symptom.** `GROUPING SETS ((p.region, mode), (region), ())` returned a NULL `region` for one of the sets. So did a
position or an alias beside a name. Plain DuckDB 1.4.3 is right.

**Cause.** The binder makes a key for each spelling, and relies on the optimizer to merge them. The guard that keeps
`CUBE (a.k, b.k)` apart also prevented that merge.

**Fix.** Before the guard is added, each set that has one of several identical keys gets all of them. DuckDB's merge does
not adjust `GROUPING()`, so an aggregate with such a call has all its keys guarded.

**Failed attempt.** Doing so for all identical keys merged `CUBE (i, TRY_CAST(i AS BIGINT))`, whose cast the binder
removes. Two keys that are both columns of the select list now stay apart. Otherwise they merge, as in DuckDB 1.4.3.

**Cost.** Such a query groups on the repeated key twice.

**Test.** `tests/sql/aggregates/test_grouping_set_key_spellings.py`
