# A join filter of an earlier execution dropped rows

**Found by** an independent tester of the clients, a model.

**Symptom.** A prepared join of a local table with remote rows that pass a UDF never saw new keys, and a recursive CTE
with such a join ended early.

**Cause.** Placement moves the local scan into a CTE, which runs before the join's build resets the min/max filter that
DuckDB pushed into that scan. The scan applied the previous execution's filter.

**Fix.** After placement, a join loses its filter if its probe side reads any CTE or remote table. A top-N operator
pushes a filter of the same kind, and loses it on the same condition.

**Cost.** Such a local scan skips no row groups by that filter.

**Tests.** `tests/placement/test_join_filter_is_current.py` and
`tests/snapshots/test_statement_snapshots.py`.
