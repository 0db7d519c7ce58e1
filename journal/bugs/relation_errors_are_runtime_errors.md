# connection.sql raised RuntimeError

**Found by** an independent tester of the clients, a model.

**Symptom.** An error of the cluster during `connection.sql(...)` was not a `duckdb.Error`.

**Cause.** DuckDB converts foreign exceptions for a statement, but not while it binds a relation.

**Fix.** The catalog's lookups throw DuckDB's exception type, with the same text.

**Cost.** None.

**Tests.** `tests/python/test_relation_errors_are_duckdb_errors.py`.
