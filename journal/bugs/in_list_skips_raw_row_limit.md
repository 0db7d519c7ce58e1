# in_list_skips_raw_row_limit

**Found by.** An independent tester (a model) of the fix of [upsert_with_sequence_is_refused](upsert_with_sequence_is_refused.md).

**Symptom.** `WHERE udf(note) IN ('a', 'b')` downloaded every raw row for an empty result.

**Cause.** The limit of raw rows looked for `IN` after DuckDB had rewritten it to an `OR` of equalities or to a mark join.

**Fix.** Both forms count. Every `DISTINCT ON` in a plan with a `MERGE` was exempt too. Now only the outermost ones are, one for each
unique index of the target, which is the most that the binder adds to an upsert.

That still exempted a user's own `DISTINCT ON` in a `MERGE`, whose plan has the same operators as an upsert's. The binder selects from a
subquery named `excluded`, and that name remains in the alias of each target, so the exemption now also requires it. A user's
subquery of that name is treated as an upsert's source. Parsing the statement's text was rejected: DuckDB has no current query during `Prepare`.

**Cost.** Such a filter or `DISTINCT ON` needs `splitplan_max_download_bytes` above 1 MiB even if it keeps every row.

**Test.** `tests/downloads/test_in_list_keeps_raw_row_limit.py`
