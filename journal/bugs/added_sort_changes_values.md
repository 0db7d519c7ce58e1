# Sorts that the planner adds changed values

**Found by** an independent tester of the planner, a model.

**Symptom.** Above the planner's size thresholds, collated join keys matched nothing, strings became hexadecimal, 40
days became 1 month 10 days, and -0.0 became 0.0. It affected large uploads, sliding windows and `median`.

**Cause.** DuckDB's sort does not store a bare key column in its payload, but decodes it from the sort key, which is
collated and normalized. Its binder wraps the keys that a query asks for. The planner's own sorts used bare columns.

**Fix.** One pass, `PreserveSortedValues`, runs last in every executing process and covers every sort, window and
ordered aggregate, whoever added it. It gives string keys the binary collation, and wraps other lossy keys in a cast
without effect. The audit of the added sorts also changed three things. A sliding window breaks ties between equal
values with different representations. A `median` of `TIMETZ` no longer uses a sort, which orders that type differently.
`distinct_keys` no longer merges equal intervals or zeros if the join computes on them.

**Rejected.** Wrapping the keys at each site, which the next added sort would forget.

**Cost.** A floating-point, `INTERVAL` or `TIMETZ` key is stored twice in a sort. Not measured.

**Tests.** `tests/sql/sorting/test_added_sort_keeps_values.py` and
`tests/sql/sorting/test_sort_key_edge_cases.py`.
