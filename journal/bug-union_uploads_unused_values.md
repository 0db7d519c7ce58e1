# `UNION ALL` uploads the values of local columns that nothing computes on

**Found by** an independent tester, a model.

**Symptom.** `SELECT count(*) FROM (FROM drafts UNION ALL BY NAME FROM wh.trips)` uploads the values of the first local column. As a
shared CTE, that union uploads every common column. A local column that is only output is uploaded as values if it follows a nested
union of constants. `EXPLAIN` lists each `value`.

**Cause.** From the code: `ExposureAnalysis::VisitSetOperation` exposes a local operand beside a remote one, whether or not anything reads
the result. DuckDB keeps one column for `count(*)`, and all columns of a materialized CTE. Constants get ids only in a branch that is a projection.

**Fix.** None has been tried. It needs the analysis to know which columns of a union or a CTE are read.

**Test.** `tests/bugs/security/test_union_uploads_unused_values.py`
