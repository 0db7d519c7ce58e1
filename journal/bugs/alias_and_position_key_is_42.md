# alias_and_position_key_is_42

**Found by.** An independent tester (a model) of recent fixes.

**Symptom.** `SELECT v % 2 AS x, x * 10 ... GROUP BY 1, x` returned 420 in every row, and `GROUPING SETS ((1), (x, z))` grouped its second set
without `x`. With `GROUP BY x, 1`, each literal `1` in the select list and in `HAVING` meant 42. Plain DuckDB 1.4.3 is wrong in all three, and
2.0.1 in the first two. Both agree with the fix if the statement names only the alias, which is the definition.

**Cause.** `GroupBinder::BindSelectRef` replaces a second reference to a select item with the constant 42, and the alias or the literal is then
mapped to that key.

**Fix.** The pass `RejectRepeatedGroupKeys` finds such a constant if it can affect the result, and fails the first attempt to plan the statement.
The constant has no alias, no select item was replaced by it, and its location is that of the key in the text. `MergeRepeatedGroupKeys` removes
the position from the parsed statement, and DuckDB binds it again. The first statement of `splitplan sql` spends its first attempt on attaching
the warehouse, so there a copy is bound to find the keys. Materialized views resolve their keys themselves, and the expressions of `load` have
no `GROUP BY`.

**Rejected.** Rewriting the bound plan: it does not say which item the constant stands for, and its readers are bound as `INTEGER`. Rewriting the
text without the binder: the name can be a column, which takes precedence over the alias.

**Cost.** Such a statement is planned twice. Where it cannot be rewritten, two rare forms that were right are refused with the wrong ones: a
read key such as `42::INTEGER` after a position or alias, and grouping sets such as `CUBE (2), 1, x`, whose plan equals that of `CUBE (1), 2, x`.

**Still open.** The statement is `UNSUPPORTED` if the `GROUP BY` is in a local view, a macro, `UPDATE`, `DELETE` or `MERGE`, if the select list has
a `*`, or below a Python relation's join, union, aggregate or write. A reader that does not accept an `INTEGER`, such as `upper(x)`, is still a
binder error, and `typeof(x)`, which leaves no reader in the plan, can still say `INTEGER`.
A Python relation's `types`, computed at its creation, can say `INTEGER` for a reader; its results have the right type.

**Test.** `tests/sql/aggregates/test_alias_and_position_key.py`, and `generate_repeated_keys` in the fuzzer.
