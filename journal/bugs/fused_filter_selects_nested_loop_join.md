# A filter made a worker select a nested loop join

**Found by** an independent tester of the scan and operators, a model.

**Symptom.** With a filter on the remote table, a large `ASOF` join compared all pairs of rows, and `> ANY` on an
interval failed as not implemented.

**Cause.** The source that replaces a scan and its fused operators took the row estimate of the last such operator.
Plans carry estimates only for leaves, so it was 0, for which DuckDB selects a nested loop join.

**Fix.** The source takes the estimate of the scan.

**Cost.** None is known; not measured.

**Tests.** `tests/sql/joins/test_fused_filter_avoids_nested_loop.py`.
