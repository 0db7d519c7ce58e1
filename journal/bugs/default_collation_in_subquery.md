# A subquery correlated on a string found no rows under a default collation

**Found by** an independent tester of the planner, a model.

**Symptom.** With `default_collation`, a correlated subquery with `DISTINCT ON`, `list(DISTINCT ...)` or `LIMIT`
returned 0 or NULL. A partition column with `COLLATE "binary"` came back as a hexadecimal key.

**Cause.** These subqueries become windows that are partitioned by the bare outer column, and the window's sort replaced
the column by its collation key. An earlier correction removed the collation from the key's type, which made the default
collation apply.

**Fix.** `PreserveSortedValues` replaces that correction, and sets the binary collation instead. See [the
sorts](added_sort_changes_values.md).

**Cost.** None.

**Tests.** `tests/sql/subqueries/test_default_collation_in_subquery.py`.
