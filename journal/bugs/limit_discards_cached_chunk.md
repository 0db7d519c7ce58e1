# limit_discards_cached_chunk

**Found by.** An independent tester (a model) of recent fixes.

**Symptom.** `SELECT count(*) FROM (SELECT DISTINCT * FROM wh.shipments LIMIT 10) JOIN lanes USING (lane)` was 0, on workers and on the client. Plain DuckDB 1.4.3 has
the fault even without its optimizer, so a comparison with it cannot find the bug.

**Cause.** Filters and joins cache chunks of under 64 rows until `FinalExecute`, unless the pipeline is order-dependent. One that starts at a hash aggregate is not, despite its limit.

**Fix and cost.** Those of [limit_discards_buffered_worker_rows](limit_discards_buffered_worker_rows.md).

**Test.** `tests/sql/limits/test_limit_keeps_cached_chunk.py`
