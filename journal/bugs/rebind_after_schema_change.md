# A positional reference kept its old meaning after a schema change

**Found by** an independent tester of storage and views, a model.

**Symptom.** After `table add-column`, `#5` still meant a column of the next table. After `cluster-by` or the rollback
of a column, statements whose meaning was the same failed once.

**Cause.** When the coordinator refused an outdated schema, the client bound the text again and kept its plan if no new
column was bound. That overlooks shifted positions, needs every old column, and cannot bind a text with parameters.

**Fix.** The plan is kept if the columns are identical. Otherwise `StatementText` reads the tokens of the statement and
of the views, macros and prepared statements that it names. The plan is refused if a position lies beyond the common
columns or a removed column can be in use. It is kept if nothing can select an added column: no word equals its name,
and there is no `*` with a modifier, `COLUMNS` or `NATURAL`. Only the remaining statements are bound again.

**Other attempts.** Reading the schemas before every statement would be exact, but would double the round trips of every
short query.

**Cost.** After a change of columns, a statement that calls `query` or `query_table` fails once with `SCHEMA_CHANGED`,
as does one that could select a new column and cannot be bound from its text.

**Tests.** `tests/snapshots/test_rebind_after_schema_change.py` and
`tests/snapshots/test_statement_snapshots.py`.
