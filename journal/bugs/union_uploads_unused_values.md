# `UNION ALL` uploads the values of local columns that nothing computes on

**Found by** an independent tester, a model.

**Symptom.** `SELECT count(*) FROM (FROM drafts UNION ALL BY NAME FROM wh.trips)` uploaded the values of the first local column. As a shared
CTE, that union uploaded every common column. A local column that was only output was uploaded as values if it followed a nested union of
constants.

**Cause.** `ExposureAnalysis::VisitSetOperation` exposes a local operand beside a remote one, whether or not anything reads the result.
DuckDB keeps one column for `count(*)`, and all columns of a materialized CTE. Constants got ids only in a branch that was a projection.

**Fix.** `ClearUnreadUploads` replaces the unread columns of unions and of projections in CTEs with NULL, if they could come from an upload.
The analysis follows nested `UNION ALL` branches to their constants. The window and aggregate calls directly below such a projection
are removed if nothing reads them any more.

**Cost.** An unread expression of such a CTE no longer raises its errors.

**Still open.** An unread window or aggregate call in a shared CTE still uploads its operands if its `SELECT` also has a subquery or an
`unnest` that follows the call. The removal passes only filters and windows; renumbering the columns of a join has not been tried.

**Test.** `tests/privacy/test_union_uploads_no_unused_values.py`
