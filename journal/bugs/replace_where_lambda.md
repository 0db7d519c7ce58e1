# A deletion refused or misread lambda functions

**Found by.** An independent tester, a model, who tested concurrent writes.

**Symptom.** A predicate with `list_filter` was refused, and `id = list_transform([1], lambda item: id)[1]` deleted the
rows of one segment only.

**Cause.** The predicate was analyzed with DuckDB's binder for CHECK constraints. It has no lambda parameters, and
leaves a captured column inside the lambda's body, where constant folding read it as the parameter. The resulting range
`id = 1` pruned segments.

**Fix.** `RowBinder` resolves names as a WHERE clause does, so captured columns are arguments of the call. It refuses
subqueries, windows and references to the whole row.

**Cost.** None.

**Tests.** `tests/corrections/test_replace_where_lambda.py`, `tests/corrections/test_deletion_predicates.py`.
