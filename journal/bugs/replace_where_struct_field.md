# A deletion refused column references with a dot

**Found by.** An independent tester, a model, who tested storage and views.

**Symptom.** `--replace-where "address.city = 'x'"` and `TABLE.id < 25` were refused.

**Cause.** The binder for CHECK constraints takes the last name for the column, and the worker's query gave its input no
alias.

**Fix.** The binder of [the lambda fix](replace_where_lambda.md) resolves both. The queries that evaluate a
predicate or a partition expression use the table's name as the alias. That alias would expose a query's helper columns
through a reference to the whole row, so such a reference is refused.

**Cost.** None.

**Tests.** `tests/corrections/test_replace_where_struct_field.py`, `tests/corrections/test_deletion_predicates.py`.
