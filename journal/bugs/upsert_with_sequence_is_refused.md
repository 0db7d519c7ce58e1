# upsert_with_sequence_is_refused

**Found by.** An independent tester (a model) of recent fixes.

**Symptom.** Statements that keep every downloaded row failed on the default 1 MiB limit of raw rows: an upsert into a table
with a `nextval` default, a lateral `unnest` or an `UNPIVOT` of a UDF's result, and `WHERE udf(note) <> ''`.

**Cause.** `FindRawDownloads` counted every filter, and operators that the binder adds.

**First fix.** A filter counts only if it has an equality or an `IN` list, or a range above a lateral function such as `json_each`.
The `DISTINCT ON` of an upsert and the join of a lateral `unnest` do not count, and a streaming window lets a `LIMIT` end the download.
That let `udf(x) > 5` download a whole table for an empty result, and still refused `udf(note) = note`.

**Second fix.** `COUNT_KEPT_ROWS` counts the rows and bytes that leave the filters and `unnest` operators in a download's own pipeline.
Before each chunk, the download fails if it has delivered over 1 MiB, of which under 1% of the rows and under half of the bytes were kept.
There is no race: the pipeline has one thread, DuckDB caches no rows behind a source of fixed order, and read-ahead is not counted.
Each execution subtracts the counts of the earlier ones. The byte condition protects a filter that keeps a few wide rows.
An equality without a constant operand is measured too.

**Cost.** Between 10 and 16 MiB crossed the socket before such a refusal, because of read-ahead. An equality without a constant operand
sent nothing before. A filter that discards the first 1 MiB and keeps the later rows, such as a range on the load order, now needs
`splitplan_max_download_bytes`: the rows read so far do not distinguish it from one that keeps nothing.

**Third fix.** A lateral join, window or sort can read its whole input before the filter above it sees a row, so a count comes too late:
`LIKE` above `json_each`, or `QUALIFY rank() OVER (ORDER BY udf(x)) <= 3`, downloaded a table for a few rows. Such a filter now counts
whatever its form, unless the cluster has applied it. `column IS NOT NULL`, which the binder adds to an `UNPIVOT`, and `column <> ''` do not count.

**Cost.** Such a filter needs `splitplan_max_download_bytes` above 1 MiB even if it keeps every row.

**Fourth fix.** [A lookup table](../client-functions.md#one-rule-for-remote-columns) replaces the rows, and the limit applies to the call's distinct
arguments. A filter above an outer join or a correlated subquery now counts too, except for the filter that placement adds to a `MERGE`.

**Open**, if the distinct arguments exceed 1 MiB or the call cannot have a table:

- That filter on later rows.
- An equality with a constant, an `IN` list, a join, `GROUP BY` or `DISTINCT` is refused even if it keeps every row.
  Measuring the first two would replace a refusal that sends nothing with one that sends megabytes.
- So is a filter above a join, window or sort.
- The two tests for a missing value download their input even if they keep few rows.

**Tests.** `tests/downloads/test_upsert_with_sequence_is_accepted.py` and `tests/downloads/test_raw_downloads.py`
