# upgrade_keeps_wrong_view_rows

**Found by.** An independent tester (a model) of the fixes of the client, the planner and views.

**Symptom.** After the upgrade, a view that c996b9a had built kept the results of DuckDB faults that are now corrected,
so answers differed with and without it.

**Cause.** Nothing recorded which release had evaluated a view.

**Fix.** A new view has `schema_version` 1. An older one is used only if all its expressions are on a short allow list
that no correction touches. Otherwise it is skipped and reported as unusable.

**Rejected or failed.** Rebuilding every old view automatically would need no allow list, but would rescan every table
that has a view just after the upgrade. It was not implemented.

**Cost.** Old views with `OR`, `CASE`, or most casts and functions must be created again.

**Test.** `tests/upgrade/test_stored_views.py`
