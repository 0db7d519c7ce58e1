# in_list_skips_raw_row_limit

**Found by.** An independent tester (a model) of the fix of [upsert_with_sequence_is_refused](bug-upsert_with_sequence_is_refused.md).

**Symptom.** `WHERE udf(note) IN ('a', 'b')` downloaded every raw row for an empty result.

**Cause.** The limit of raw rows looked for `IN` after DuckDB had rewritten it to an `OR` of equalities or to a mark join.

**Fix.** Both forms count.

**Open**, and not tried. Every `DISTINCT ON` in a plan with a `MERGE` is exempt, although only the one that the binder adds to an upsert should be.

**Cost.** Such a filter needs `splitplan_max_download_bytes` above 1 MiB even if it keeps every row.

**Test.** `tests/bugs/security/test_in_list_skips_raw_row_limit.py`
