# pivot_relation_misnames_values

**Found by.** An independent tester (a model) of the fixes of the client.

**Symptom.** After a batch with a new label, a `PIVOT` relation returned one more value per row than its `columns` and
`description` had names.

**Cause.** The first fix of pivot_relation_two_snapshots replaced the labels, but DuckDB's relation keeps the names of
its creation.

**Fix.** The labels are checked and never replaced; see that bug's record.

**Test.** `tests/python/test_pivot_relation_names_values.py`
