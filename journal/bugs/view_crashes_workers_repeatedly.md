# view_crashes_workers_repeatedly

**Found by.** An independent tester (a model) of isolation and access.

**Symptom.** A loaded row on which a view's expression crashed DuckDB ended every worker, again after each restart.

**Cause.** The two triggers are those of `one_query_ends_all_workers.md`. View maintenance also treated
`WORKERS_CRASHED` as a passing fault, and repeated the build at once.

**Fix.** Neither trigger crashes a worker now, and a worker that crashes restarts.

For triggers that are not known, `CrashBackoff` allows a background view update or merge three consecutive attempts that end in
`WORKERS_CRASHED`, 5 s and 5 minutes apart. Merges had no such error: a rewrite visited six workers and failed with `UNAVAILABLE`.
It now counts the established connections that it loses, and stops at the third.

**Cost.** A job that meets unrelated crashes three times in a row stays suspended until a command runs it or the coordinator restarts.
The count is in the coordinator's memory, so a restart or a new leader allows three more attempts.

**Test.** `tests/views/test_crashing_view_is_not_repeated.py`, `tests/storage/test_background_crashes.py`
