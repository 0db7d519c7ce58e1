# Sort keys differed between the branches of a fragment

**Found by** an independent tester of the planner, a model.

**Symptom.** Under `default_collation = 'de'`, `ORDER BY`, `rank()` and `first(... ORDER BY)` were wrong over a union or
an outer join.

**Cause.** Deserialization binds each call again, and the binders of `create_sort_key`, `arg_min` and `arg_max` apply
the default collation each time. A plan is copied through serialization, so branches had different numbers of collation
steps. Even equal numbers are wrong in Danish, which sorts the digits `AA` of a hexadecimal key after `FF`.

**Fix.** `PinBinaryCollation` wraps an already collated key in a `COALESCE` whose type has the binary collation. That
type survives serialization, so binding adds nothing. The client, the coordinator and `MakeSortKey` apply it.

**Rejected.** Clearing `default_collation` during deserialization: `list_sort` reads it when it is bound. A cast to the
binary collation: deserialization drops a cast between equal types.

**Cost.** None. Collated keys are shorter.

**Tests.** `tests/sql/sorting/test_sort_keys_of_different_branches.py` and
`tests/sql/sorting/test_sort_key_edge_cases.py`.
