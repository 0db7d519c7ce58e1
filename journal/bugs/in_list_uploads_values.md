# in_list_uploads_values

**Found by.** An independent tester (a model) of recent fixes. It is a regression of db17c39.

**Symptom.** Beside a UDF's long `IN` list, a predicate on a column of a second warehouse, or of a subquery with a UDF filter, uploaded that
column's values. `keys_only` refused the query.

**Cause.** The rewrite tested only `ColumnOrigins::is_local`, which is false for a remote column that has passed through the client.

**Fix.** `AreStoredRemotely` also applies `CanReadUpload`, and requires an input that runs in the cluster and reads one warehouse.

**Cost.** A predicate on such a column or on a materialized CTE, or above a join of two warehouses, again stays on the client.

**Test.** `tests/privacy/test_in_list_uploads_no_values.py`
