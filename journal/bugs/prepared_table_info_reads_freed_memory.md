# prepared_table_info_reads_freed_memory

**Found by.** An independent tester (a model) of the fixes of the client, the planner and views.

**Symptom.** A prepared `pragma_table_info` of a remote table read freed memory, and could return another table's
columns.

**Cause.** Its bind data refers to a catalog entry that a later schema refresh frees. It does not register the database
with the statement, so nothing made DuckDB bind the statement again. DuckDB's source has the same pattern in
`pragma_show`, `pragma_storage_info` and `duckdb_table_sample`.

**Fix.** A prepared plan that scans one of the four is bound again for each execution.

**Cost.** One more binding, for local tables too.

**Test.** `tests/snapshots/test_prepared_table_info.py`
