# stale_join_filter_below_local_aggregate

**Found by.** An independent tester (a model) of recent fixes.

**Symptom.** A recursive CTE that joined its previous rows with `SELECT DISTINCT` of a local table ended early in 49 of 50 executions. A prepared join of that
subquery missed a new remote key in 8 of 15.

**Cause.** As in [stale_join_filter_drops_rows](stale_join_filter_drops_rows.md), the scan ran in another pipeline, here that of the aggregate, and applied the
join's previous filter.

**Fix.** A join or top-n operator loses its filter if that can pass an aggregate, `DISTINCT`, sort, set operation other than `UNION ALL`, or join without an equality.

**Failed attempt.** Removing every such filter caused [local_join_no_longer_guards_cast](local_join_no_longer_guards_cast.md).

**Cost.** Such a local scan skips no row groups by that filter, and the join uses no perfect hash table. Not measured.

**Test.** `tests/placement/test_join_filter_below_local_aggregate.py`
