# view_depends_on_clock

**Found by.** An independent tester (a model) of storage and views.

**Symptom.** A view filtered by `localtimestamp` was accepted, and a later query lost the rows between two readings of
the clock. `age(t)` and `localtime` were accepted too, also by `--replace-where`.

**Cause.** DuckDB labels these functions as consistent, and the check of names saw `localtimestamp` as a column.

**Fix.** `ReadsCurrentTime` examines the bound call. Views, row expressions and the test for deterministic plans use it.
A stored view with such a call is skipped and reported.

**Cost.** None measured. Such views and predicates are refused.

**Test.** `tests/views/test_view_is_independent_of_clock.py`, `tests/upgrade/test_stored_unusable_views.py`
