# A copy of a subtree had other columns than its original

**Found by** a developer, a model, with fuzzed queries that call a UDF on local columns.

**Symptom.** `INVALID_PLAN: an expression of type TIMESTAMP is used as BOOLEAN`, during the work on `local_udf_downloads_raw_rows`.

**Cause.** DuckDB's deep copy clears the projection maps of joins, filters and sorts, and the users of `SubtreeCopier` match
columns by position. The semi-join reduction and the inlining of downloaded CTEs share that code; no failure of theirs was reproduced.

**Fix.** `MakeCopy` restores the maps.

**Test.** The query with three calls in one `OR` in `tests/sql/test_function_tables.py`.
