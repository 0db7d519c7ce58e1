# materialized_limit_loses_order

**Found by.** An independent tester (a model) of the first fix of [limit_discards_buffered_worker_rows](limit_discards_buffered_worker_rows.md).

**Symptom.** A filter above `ORDER BY ... LIMIT 50000` reordered its rows.

**Cause.** `LIMIT 100%` started a pipeline that was not order-dependent, so the filter held small chunks back while larger ones passed.

**Fix.** The buffer is a source with a fixed order.

**Cost.** An ordered result above it is collected on one thread.

**Test.** `tests/sql/limits/test_materialized_limit_keeps_order.py`
