# stale_join_filter_below_local_aggregate

**Found by.** An independent tester (a model) of recent fixes.

**Symptom.** A recursive CTE that joined its previous rows with `SELECT DISTINCT` of a local table ended early in 49 of 50 executions. A prepared join of that
subquery missed a new remote key in 8 of 15.

**Cause.** As in [stale_join_filter_drops_rows](bug-stale_join_filter_drops_rows.md), the scan ran in another pipeline, here that of the aggregate, and applied the
join's previous filter.

**Fix.** This was the third bug of these filters, so a statement with a remote table now has none, on joins or on top-n operators.

**Cost.** In such a statement, a local join or `ORDER BY ... LIMIT` no longer skips row groups of a local scan, and a local join uses no perfect hash table.
Remote scans had no such filters. Not measured.

**Test.** `tests/bugs/wrong_answers/test_stale_join_filter_below_local_aggregate.py`
