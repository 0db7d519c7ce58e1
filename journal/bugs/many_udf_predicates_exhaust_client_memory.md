# many_udf_predicates_exhaust_client_memory

**Found by.** An independent tester (a model) of the fix of [many_udf_columns_exhaust_client_memory](many_udf_columns_exhaust_client_memory.md).

**Symptom.** 400 UDF predicates on 10 remote rows, or 400 calls without a column below a `LIMIT`, run out of 1 GB. On a local file they need about 160 MB.

**Cause.** By the code, each deferred predicate has its own filter and each such call its own projection, and each of those has a vector for every column.

**Fix.** Calls without a column share a projection, and predicates after the first 16 share a filter, as they do in DuckDB.

**Open.** The time of a hundred aggregates of a UDF on local columns, each of which has its own lookup table.

**Test.** `tests/downloads/test_many_udf_predicates_fit_client_memory.py`
