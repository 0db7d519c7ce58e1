# pivot_refresh_has_wrong_labels

**Found by.** An independent tester (a model) of the fixes of the client.

**Symptom.** `relation.query` and `query('FROM view')` used the old labels of a `PIVOT` relation with new values. So did
a `BEGIN` block with uncommitted changes of a joined local table, or it got no labels.

**Cause.** `relation.query` gives its statement the text `query_relation`, and the name in dynamic SQL is within a
string. The labels are computed on a second connection, which does not see the block's changes.

**Fix.** The shape of the bound plan now triggers the check, and dynamic SQL counts as naming every view. DuckDB cannot run a
nested query in the transaction of a statement that it is planning. So the labels' plan gets the rows of its local tables
as that transaction sees them, if the transaction has changed their database.

**Cost.** That check copies the columns that it reads from those tables.

**Test.** `tests/snapshots/test_pivot_refresh_has_current_labels.py`
