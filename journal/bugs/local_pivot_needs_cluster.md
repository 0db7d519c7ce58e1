# After `USE wh`, a PIVOT of a local CSV file needed the cluster

**Found by.** An independent tester (a model). A regression of a8a167d.

**How it showed.** With an unreachable coordinator, `PIVOT read_csv(...)` blocked after `USE wh`.

**Cause.** `PivotLabels::RecordEnum` pinned every warehouse that the search path had opened, also for a local label query.

**Fix.** A label query on a CSV file pins warehouses only if its bound plan has a remote table.

**Cost.** None.

**Tests.** `tests/placement/test_local_pivot_needs_no_cluster.py`.
