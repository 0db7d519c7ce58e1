# local_expression_uploads_operand

**Found by.** An independent tester (a model) of the clients.

**Symptom.** An expression such as `left(memo, 1)` in a window, a subquery or an `OR` join uploads the whole local
column.

**Cause.** Expressions moved into a local input only from projections, aggregates and filters, and through few operators.
The analysis of opaque ids took every argument of a window for a computation.

**Fix.** They now also move from joins, windows, sorts and `UNNEST`, and through `DISTINCT`, `UNION`, grouping sets, shared CTEs,
correlated columns and the calls that select one row's value. `ColumnSelections` keeps the positions of all other columns. One
classification of those calls, such as `lag`, `first` and `arg_max`, serves both the move and the ids.

**Cost.** The client computes such an expression for every local row, also those that a join drops. An operand is still uploaded as a
value in the cases that `docs/sql.md` lists, and `EXPLAIN` and `keys_only` report it.

**Tests.** `tests/privacy/test_local_expression_uploads_no_operand.py` and `tests/privacy/test_private_operands.py`.
