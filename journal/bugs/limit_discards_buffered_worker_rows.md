# limit_discards_buffered_worker_rows

**Found by.** An independent tester (a model) of recent fixes.

**Symptom.** `DISTINCT ON` or `QUALIFY` above a remote `ORDER BY id LIMIT 10000` returned no row, and a `GROUP BY` above its union with a table lost its rows.
Plain DuckDB answers these correctly. A limit that is planned as a top-n was not affected.

**Cause.** DuckDB's streaming limit returns `FINISHED`, and the executor then skips `FinalExecute` for the rest of the pipeline. The workers' rank filter and
partial aggregate emit their buffered rows there.

**Fix.** `MaterializeInnerLimits` puts a sink, `LIMIT 100%`, above a streaming limit if a later operator of its pipeline can hold rows back. By the source,
the only other operators that return `FINISHED` are joins with an empty input, which have emitted nothing, and table functions.

**Failed attempt.** The first version buffered every limit below a filter, join or aggregate with DuckDB's own operator. That caused
[materialized_limit_loses_order](materialized_limit_loses_order.md) and [inner_limit_blocks_early_termination](inner_limit_blocks_early_termination.md).

**Rejected.** A limit that never returns `FINISHED` would read its whole input, and never end a recursive CTE.

**Cost.** The rows of such a limit are buffered, and can spill, before the next operator starts. Its input's last pipeline runs on one thread. Not measured.

**Test.** `tests/sql/limits/test_limit_keeps_buffered_worker_rows.py`
