# A UDF on a local column downloaded the joined rows

**Found by** an independent tester of the clients, a model.

**Symptom.** `SELECT normalize_region(p.region), max(s.note) ... GROUP BY ALL` downloaded 200,000 rows for a result of five.

**Cause.** The call made the aggregate a client operator. Expressions moved into local inputs only after the plan was cut.

**Fix.** `TabulateClientFunctions` runs a copy of the operator's input in the cluster, under the `CASE`, `COALESCE`, `AND` and
`OR` guards of the call, and downloads the ids of its distinct arguments. The client calls the function once on each, and
the cluster joins the results to the input. The function sees no argument that it did not see before, and no `TRY` hides its errors.

**Failed attempts.** Calling the function on every local row under `TRY` caused `local_udf_swallows_interrupt.md` and was
undone. Moving a call under `keys_only` refused queries that had run, so that policy gets the fix only where ids suffice.

**Cost.** Each such call scans the remote input once more, also below a `LIMIT`, and takes a further remote call. The client
holds the local input as a CTE, which the upload cache does not cover. The function's result, and the other local operands of
the operator, are uploaded as values if the cluster computes on them.

**Where it does not apply.** The call can be in a join condition that mixes both sides, or its input cannot
run twice with the same rows, as with `random()`, a floating-point sum or a correlated scalar subquery. The same holds for a
sorted input, a call on the outer column of a correlated subquery, one in a recursive term, one inside a `TRY` or a lambda
function that also reads remote columns, and a function with side effects. The default limit of raw rows, which
`client_operators_download_raw_rows.md` describes, refuses those statements above 1 MiB.

**Tests.** `tests/downloads/test_local_udf_downloads_no_raw_rows.py` and `tests/sql/test_function_tables.py`.
