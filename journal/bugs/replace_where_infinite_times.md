# A deletion treated date parts of infinite times as not NULL

**Found by.** An independent tester, a model, who tested storage and views.

**Symptom.** `--replace-where "month(ends_at) BETWEEN 1 AND 12"` also deleted the rows whose `ends_at` was `infinity`,
for which the predicate is NULL.

**Cause.** Workers evaluated the predicate over `read_parquet` with DuckDB's statistics propagation, which took the
column's "no NULL" for the function's result and folded the comparison. An earlier CASE around the predicate prevented
only its pushdown.

**Fix.** `IngestSession`, on which every load, correction and compaction runs, disables all optimizers except a list:
constant folding, common subexpressions, the removal of unused columns, and Top-N. None of them reads statistics. Long
IN lists of floats now use the hash set, since DuckDB no longer turns them into joins.

**Cost.** A load's sort no longer compresses its columns by their statistics, and `--merge-on` no longer skips row
groups by the range of its keys. Segments are still pruned by their own ranges. The slowdown was not measured.

**Tests.** `tests/corrections/test_replace_where_infinite_times.py`, `tests/corrections/test_deletion_predicates.py`.
