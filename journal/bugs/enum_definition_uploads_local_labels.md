# An `ENUM` definition uploaded local labels

**Found by** an independent tester, a model, as a regression of 043b70e.

**Symptom.** The local branch of a `UNION ALL` in `CREATE TYPE ... AS ENUM (...)` was uploaded as values, and `keys_only` refused
the statement. It also refused a sorted query of a local `ENUM` column.

**Cause.** The added `DISTINCT ON` moved the union into the cluster, or grouped on a cast of the local column.

**Fix.** `DeduplicateRows` skips a union that the client appends, a label or sort key that computes on a local column, and a local
label that is no sort key of a sorted query.

**Cost.** Such a definition downloads repeated labels, unless its query selects `DISTINCT`.

**Test.** `tests/privacy/test_enum_definition_uploads_no_local_labels.py`
