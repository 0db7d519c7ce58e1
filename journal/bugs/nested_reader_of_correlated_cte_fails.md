# A correlated CTE failed behind a nested derived table

**Found by** an independent tester, a model, that replayed DuckDB's tests on remote tables.

**Symptom.** `(WITH d AS (SELECT id * 2 AS a) SELECT (SELECT a FROM (FROM d) WHERE a > id))` failed with an internal error.

**Cause.** Below a derived table, DuckDB reads the CTE through a cross product, and `RejoinCorrelatedCtes` expected a join with conditions.
With that corrected, DuckDB inlined the CTE into the nested subquery, where its delim scan has the wrong columns.

**Fix.** The pass appends missing conditions, and materializes a correlated CTE that a nested subquery reads.

**Cost.** Such a CTE is not inlined.

**Still open.** Where DuckDB 1.4.3 fails while it binds, before any pass runs, the error remains: a nested subquery that reads the CTE
directly and has fewer correlated columns than it gives `vector::_M_range_check`. `PushDownDependentJoinInternal` indexes the subquery's
correlated columns by those of the CTE. No extension callback runs between binding and that step, so a fix would have to rewrite the parsed
statement after the error, without knowing which CTE is correlated. That was not attempted.

**Test.** `tests/sql/subqueries/test_nested_reader_of_correlated_cte.py`
