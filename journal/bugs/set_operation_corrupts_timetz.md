# EXCEPT ALL and INTERSECT ALL corrupted TIMETZ values

**Found by** an independent tester of the known leads on SQL, a model.

**Symptom.** Every `TIMETZ` in the result was garbage, as in plain DuckDB 1.4.3. Intervals were normalized too.

**Cause.** DuckDB's physical planner numbers duplicates with a window that is partitioned by bare columns, whose values
its sort then decodes from the sort key.

**Fix.** If a sort would change a column, the set operation becomes the explicit windows and join that collations
already use. [`PreserveSortedValues`](added_sort_changes_values.md) then protects the keys.

**Cost.** Such an operation can need one more exchange. Not measured.

**Tests.** `tests/sql/set_operations/test_set_operation_keeps_timetz.py` and
`tests/sql/sorting/test_sort_key_edge_cases.py`.
