# An `ENUM` defined by `UNION ALL` lost the order of its labels

**Found by** an independent tester, a model, as a regression of 043b70e.

**Symptom.** `CREATE TYPE label AS ENUM (FROM (VALUES ('low'), ('medium'), ('high')) UNION ALL SELECT mode FROM wh.shipments)`
started with `low, high, medium`.

**Cause.** `DeduplicateRows` added a hash `DISTINCT ON` above every input without a sort.

**Fix.** It leaves an unsorted query unchanged if its order can come from a `UNION`, an `unnest`, a CTE or a lateral function.

**Cost.** Such a definition downloads repeated labels, unless its query selects `DISTINCT`.

**Test.** `tests/sql/expressions/test_enum_definition_keeps_label_order.py`
