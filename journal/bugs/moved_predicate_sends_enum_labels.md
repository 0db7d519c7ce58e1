# moved_predicate_sends_enum_labels

**Found by.** An independent tester (a model) of recent fixes. It is a regression of db17c39 and 22b56c9.

**Symptom.** Beside a UDF's long `IN` list or lateral join, a cast to a local `ENUM` sent all its labels, and `enum_last` sent one. `keys_only`
refused the query.

**Cause.** Both rewrites checked only the origins of columns.

**Fix.** `IsSafeToPushDown` rejects a predicate with an `ENUM` subexpression. A folded label looks like a literal, so both rewrites are skipped if
the statement has `possible_labels`.

**Cost.** Those predicates, and all predicates of such a statement, again do not reduce the download below the list or the join.

**Test.** `tests/privacy/test_moved_predicate_sends_no_enum_labels.py`
