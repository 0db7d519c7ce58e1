# lateral_above_rollup_repeats_rows

**Found by.** An independent tester (a model) of the clients.

**Symptom.** A lateral join above a `ROLLUP` that ran on the client with four threads returned 490,277 to 696,794 rows instead of 399,826, in 3 to 7 of 12
executions. A correlated scalar subquery there failed with `More than one row returned`. Plain DuckDB 1.4.3 has the same fault.

**Cause.** It is the fault under [duplicate groups](../duckdb-corrections.md). `FlattenSingleRowGroups` missed the hash aggregate that DuckDB's physical
planner builds over the correlated columns of a delim join.

**Fix.** That input passes through an operator that flattens one of those columns in a chunk of one row. Workers do the same. By the source, DuckDB's other
implicit hash aggregates, of a recursive `UNION` and a correlated mark join, have one partition.

**Rejected.** An ordinary projection has new bindings, and at that phase the bridge's and the workers' operators hold bindings outside their expressions.

**Cost.** One projection of references for each delim join, which `EXPLAIN` shows.

**Test.** `tests/sql/subqueries/test_lateral_above_rollup.py`
