# materialized_limit_deadlocks_union

**Found by.** An independent tester (a model) of the first fix of [limit_discards_buffered_worker_rows](limit_discards_buffered_worker_rows.md).

**Symptom.** A streamed union of 1.5 million rows between two filtered limits never returned.

**Cause.** The limits' buffers were the sinks that [streamed_union_deadlocks_client](streamed_union_deadlocks_client.md) needs.

**Fix and cost.** Those of that bug.

**Test.** `tests/sql/limits/test_materialized_limit_in_union_finishes.py`
