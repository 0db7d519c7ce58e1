# list_sort lost the collation of a computed list

**Found by** a developer, a model, during the audit of plan copies.

**Symptom.** `list_sort([upper(name) COLLATE de, 'B'])` on a remote table sorted by bytes. Plain DuckDB 1.4.3 is right.

**Cause.** The functions that sort a list read the collation from its type when they are bound. Deserialization binds
them again, and derives the type of a call without its collation.

**Fix.** `PinCollatedKeys` passes such a list through a `COALESCE`, whose type is serialized.

**Cost.** One copy of the list.

**Tests.** `tests/sql/sorting/test_list_sort_keeps_collation.py`.
