# sort_argument_uploads_values

**Found by.** An independent tester (a model) of the clients.

**Symptom.** A local column was uploaded as values if it was only the sort key of an aggregate, the key of `arg_min`, the argument of a
`lag` with a default, or the label of a `PIVOT` with over 20 labels. `EXPLAIN` showed that, and `keys_only` refused it.

**Cause.** Only a window's `ORDER BY` counted as a use of ranks.

**Fix.** The order of an aggregate or of a window call's arguments, and the key of `arg_min` and `arg_max`, use ranks. `lag` and `lead` mix
their argument with their default, as `COALESCE` does.

**Open**, and not tried. DuckDB rewrites an ordered `first` to one `create_sort_key` call, which reads the values if its keys come from both
sides. `arg_min` with a count reads its key's values too. The operator of a wide `PIVOT` matches its labels as text.
Ranks inside `create_sort_key` would need that call to be bound again, which applies collations to its other keys a second time. That risk of
a wrong order was judged worse than an upload that `EXPLAIN` shows.

**Cost.** The client sorts the distinct values of such a key.

**Test.** `tests/privacy/test_sort_argument_uploads_no_values.py`
