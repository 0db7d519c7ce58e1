# pivot_view_makes_statements_stale

**Found by.** An independent tester (a model) of the fixes of the client.

**Symptom.** After a view of a `PIVOT` relation got a new label, a statement with the view's name as an alias, or with
`query_table`, read an old snapshot once and then always failed, as did `DROP VIEW`.

**Cause.** A word of the text counted as a use of the labels, and any statement could fall back to their snapshot.

**Fix.** The bound plan must also contain a pivot. Only the fetch of a relation that directly follows its creation falls
back. `relation.query` therefore gets `SCHEMA_CHANGED` after a new label, and its test now expects that instead of
either snapshot's rows.

**Test.** `tests/snapshots/test_statements_after_pivot_view_are_current.py`
