# A UDF on a local column of a lookup subquery was refused

**Found by** an independent tester of the clients, a model.

**Symptom.** `SELECT (SELECT clean(region) FROM plan p WHERE p.route_id = s.route_id) AS label, sum(charge) FROM wh.shipments s GROUP BY label`
failed with `DOWNLOAD_LIMIT_EXCEEDED` if the keys had different types.

**Cause.** With the cast, DuckDB keeps the delim join. The call was above a `DELIM_GET`, which cannot be copied out of its join, so it was not
tabulated, and the join and the aggregate ran on the client.

**Fix.** `TabulateClientFunctions` first replaces each `DELIM_GET` with the distinct keys of a copy of the outer rows, and the delim join with a plain
join. It does so only if an operator above can drop rows and every call above a `DELIM_GET` can then be tabulated. The function sees the same arguments as before.

**Cost.** Two more scans of the outer rows, and one more remote call. The local table is uploaded as it is for a built-in function, and the function's
results are uploaded as values if the cluster computes on them.

**Still open.** The plan is unchanged under `keys_only`, for `IN` and other mark joins, for a subquery that reads a remote table or has a nested correlated subquery,
and for a call on an aggregate's result. A second lookup is not covered, because its outer rows contain a `SINGLE` join, which is not repeatable.

**Tests.** `tests/downloads/test_local_udf_in_lookup_is_accepted.py`; the case of two lookups is an expected failure.
