# An inlined CTE sent local statistics and values

**Found by** an independent tester of the clients, a model.

**Symptom.** With two readers of a CTE over a local table and a `LIMIT`, the plan carried the minimum of a private column,
and the column was uploaded as a value.

**Cause.** DuckDB copies a CTE by serializing it, which restores the statistics that placement hides. Its compressed
materialization then computed on the column.

**Fix.** `HideLocalStatistics` first runs DuckDB's own expression rewriter and CTE inlining, which are the optimizer's first two
steps, and then hides the statistics of the copies too. The CTEs that still have several readers are marked as materialized.

**Failed attempt.** Materializing every such CTE caused `shared_local_cte_is_materialized.md` and was undone.

**Cost.** DuckDB's second inlining step, which follows filter pushdown, no longer applies to those CTEs.

**Tests.** `tests/privacy/test_inlined_cte_uploads_no_local_values.py`.
