# many_udf_columns_exhaust_client_memory

**Found by.** An independent tester (a model) of the clients.

**Symptom.** A Python UDF on each of 400 columns of 10 remote rows, under `ORDER BY ... LIMIT`, ran out of 1 GB. DuckDB needs 130 MB.

**Cause.** Each deferred call had its own projection of all columns so far, and DuckDB allocates a vector for each.

**Fix.** Consecutive deferred calls that do not read each other's results share a projection.

**Not fixed.** `sum(f(COLUMNS(...)))` over a local table that is joined to a remote one has a function table and a join for each call. On 150 rows, the tester measured 1.4 s
for 10 columns, 9 s for 60 and over 30 s for 100. It has no test.

**Cost.** None known.

**Test.** `tests/downloads/test_many_udf_columns_fit_client_memory.py`
