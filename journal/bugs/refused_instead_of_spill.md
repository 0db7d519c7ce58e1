# refused_instead_of_spill

**Found by.** An independent tester (a model) of the known leads on SQL.

**Symptom.** Some large joins and aggregates fail with `LIMIT_EXCEEDED` instead of [spilling](../../docs/limits.md).

**Cause.** The indexed join held its build side in memory, and DuckDB's hash join all rows of one key. The distinct
count has the cause of [busy_cluster_fails_spillable_query](busy_cluster_fails_spillable_query.md), once for each
grouping set.

**Fix.** If its build side does not fit, the task runs again and the indexed join buffers both sides in collections that
spill. It joins all probe rows with one part of the build side at a time, and keeps a bit per probe row for outer, semi
and anti joins. The last run of a task also replaces hash joins in this way.

**Cost.** The probe side is read once per part, and is buffered before the first row is emitted.

**Test.** `tests/memory/test_large_operators_spill.py`
