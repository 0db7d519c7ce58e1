# `MERGE` downloaded rows on which no clause acted

**Found by** an independent tester of the clients, a model.

**Symptom.** `WHEN NOT MATCHED AND s.route_id = 7`, `DO NOTHING` and `INSERT OR IGNORE` downloaded the whole remote table.

**Cause.** The conditions belong to the `MERGE` operator, which runs on the client.

**Fix.** A filter below it keeps the rows on which a clause can act. It evaluates the conditions in the order of the clauses,
so it raises no further error.

A first version ignored every condition that read a local column. The filter now evaluates those too, and tabulates a UDF on
local columns. Of a condition that the cluster cannot evaluate, it uses the other terms of `AND` and `OR` under `TRY`. So it does
for all later clauses, because the skipped one can guard them.

**Cost.** A condition is evaluated twice. The local columns that it compares with remote ones are uploaded as values, as for a
join. Under `keys_only` they are not, so the rows that reach such a term are downloaded, as are those that reach a volatile term or a
UDF on remote columns.

**Tests.** `tests/downloads/test_merge_downloads_no_raw_rows.py` and `tests/sql/test_function_tables.py`.
