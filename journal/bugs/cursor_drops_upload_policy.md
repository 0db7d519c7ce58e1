# A cursor ignored `keys_only` and the byte limits

**Found by** an independent tester of the clients, a model.

**Symptom.** After `SET splitplan_upload_policy = 'keys_only'`, `pandas.read_sql` uploaded private text. It also ignored
`splitplan_max_download_bytes`.

**Cause.** pandas and Polars open a cursor, which in DuckDB is a new connection with default session settings.

**Fix.** A plain `SET` or `RESET` of the policy, `splitplan_max_download_bytes` or `splitplan_max_input_bytes` also changes
the global value. Declaring the settings global would not do: DuckDB's `RESET` stores the default in the session, where it
would hide every later `SET`.

**Cost.** The value reaches the other connections of the same DuckDB database that have not set their own. `SET SESSION`
affects one connection.

**Tests.** `tests/privacy/test_cursor_keeps_upload_policy.py`.
