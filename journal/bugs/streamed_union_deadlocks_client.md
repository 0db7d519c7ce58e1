# streamed_union_deadlocks_client

**Found by.** An independent tester (a model) of recent fixes.

**Symptom.** A streamed `UNION ALL` of a total, 1.5 million detail rows and another aggregate never returned, and `interrupt()` did not end it. Plain DuckDB 1.4.3 hangs too.

**Cause.** To save memory, DuckDB makes the sinks of a union's right input wait for a large left input. That input blocks on the result's buffer, which the caller
reads only once every other pipeline has finished.

**Fix.** The union of [nested_union_all_loses_branch](nested_union_all_loses_branch.md) omits those dependencies. It now also does so for every streamed result.

**Cost.** The sorts and hash tables of all branches of a streamed union can run at once. Not measured.

**Test.** `tests/sql/limits/test_streamed_union_finishes.py`
