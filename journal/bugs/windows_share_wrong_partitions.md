# A window was computed over another window's partitions

**Found by** an independent tester of loading and public bug reports, a model.

**Symptom.** After `sum(x) OVER (PARTITION BY s.route, p.route)` above a join on those keys, `count(*) OVER (PARTITION
BY s.route, is_late)` counted the first window's partitions.

**Cause.** The optimizer makes both join keys one column. DuckDB's physical planner compares partition lists by size and
by containment in one direction, so `(a, a)` equals `(a, b)`.

**Fix.** `SeparateWindows` removes repeated keys directly before physical planning.

**Cost.** None.

**Tests.** `tests/sql/windows/test_windows_keep_their_partitions.py`, and the fuzzer.
