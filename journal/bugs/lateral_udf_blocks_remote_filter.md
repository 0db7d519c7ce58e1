# A client function in a lateral join kept a remote predicate on the client

**Found by** an independent tester, a model.

**Symptom.** `FROM wh.parcels, unnest(tokenize(note)) t(word) WHERE id < 100`, with a Python UDF, downloaded the whole table.
With `id = 5`, or with `LATERAL (SELECT tokenize(note))`, it failed with `DOWNLOAD_LIMIT_EXCEEDED`. c996b9a has the download too.

**Cause.** DuckDB pushes no filter through an inner or left delim join. `ReduceDownloads` repeated a filter's predicates below a
download only above a lateral table function such as `json_each`. `unnest` and `range` are rewritten before that, and a subquery has none.

**Fix.** It also repeats them above an inner or left delim join that contains a client function. The filter itself stays, and the
existing rules apply to the copy: it enters neither the lateral side nor a NULL-extended side, is never volatile, reads no local
column, and keeps the rows on which it fails. It also reads no other uploaded column, such as a UDF's result, for which ids could suffice.

**Checked** with 614 combinations of join shape, predicate and upload policy. Each had the same outcome as before the fix, every
result equaled DuckDB's, and none downloaded or uploaded more rows.

A predicate that is not provably safe in the cluster also stays on the client: see [in_list_guard_skips_casts](in_list_guard_skips_casts.md).

**Cost.** The predicate is evaluated at both sites. The client function is no longer called for the rows that the predicate rejects.

**Still open.** DuckDB turns an `IN` list of five or more values into a mark join above the lateral join, so that list is not repeated.
Nor is a predicate on the columns of the lateral side.

**Test.** `tests/downloads/test_lateral_udf_keeps_remote_filter.py`; `test_long_in_list_reaches_cluster` is a strict xfail.
