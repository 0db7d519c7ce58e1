# upsert_with_sequence_is_refused

**Found by.** An independent tester (a model) of recent fixes.

**Symptom.** Statements that keep every downloaded row failed on the default 1 MiB limit of raw rows: an upsert into a table
with a `nextval` default, a lateral `unnest` or an `UNPIVOT` of a UDF's result, and `WHERE udf(note) <> ''`.

**Cause.** `FindRawDownloads` counted every filter, and operators that the binder adds.

**Fix.** A filter counts only if it has an equality or an `IN` list, or a range above a lateral function such as `json_each`.
The `DISTINCT ON` of an upsert and the join of a lateral
`unnest` do not count, and a streaming window lets a `LIMIT` end the download.

**Open.** The decision precedes the download, and cannot depend on the rows that an opaque function keeps. An equality, join,
`GROUP BY` or `DISTINCT` on a UDF's result is refused even if it keeps every row. Any other filter downloads its input even if
it keeps few rows. Counting the kept rows during execution was not tried; it would send at least 1 MiB before a refusal.

**Cost.** Those other filters are bounded only by `max_download_bytes`.

**Test.** `tests/bugs/promises/test_upsert_with_sequence_is_refused.py`
