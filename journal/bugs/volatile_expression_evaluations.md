# random() was evaluated twice for one row

**Found by** an independent tester of loading and public bug reports, a model.

**Symptom.** `GROUP BY floor(random() * 4) ... HAVING bucket >= 1` returned bucket 0, and `floor(random() * 2)::INTEGER
* 10 IN (0, 10)` dropped rows.

**Cause.** Filter pushdown copies a grouping key, and a short `IN` list is expanded into comparisons. Neither tests for
volatility.

**Fix.** A volatile grouping key is computed in a projection, which stops the filter. An `IN` with a volatile operand is
hidden in a placeholder call during optimization. `nullif` and `CASE x WHEN` copy their operand before binding.
`ShareVolatileOperands` recognizes the copies by their common locations in the statement. It moves the `CASE` into a lambda
function over one element, which captures the operand. The
corrections of `LIKE ... ESCAPE` and `date_part` capture volatile arguments in the same way. The volatile operands of
`fill`, of calls with an argument order and of frame bounds are computed in a projection.

A node of an expanded built-in macro has its location in the macro's definition. `BuiltInMacros` walks the definition and
the bound expression together, which gives the copies of each argument of `fmod`, `round_even`, `split_part`,
`array_pop_back`, `nullif` and `weighted_avg`. The second list of `list_intersect`, which ran for each element, becomes a
captured value. `ShareSubqueryOperands` makes the copies read the first one's volatile subqueries and window calls. It
requires such an expansion, or a parsed `CASE` whose comparisons have no location, which only `CASE x WHEN` produces.

**Failed attempts.** Computing the `CASE` operand in a projection missed lambda functions and join conditions, and caused
`volatile_operand_moves_below_guard`, `volatile_operand_makes_cross_product` and `cast_moves_below_volatile_guard`.
Sharing subqueries whose plans have equal locations caused `case_else_reads_another_column`. Equal locations alone do not
identify a copy: two calls of a macro whose body draws a number have them too, and must stay separate.

**Cost.** Such an `IN` compares with each value, also in a long list. Such a `CASE` builds a list for each row, and is not
simplified, and neither is such a macro. The other copies of a subquery can still run, but their results are not read.

**Not changed.** A macro that the user defines substitutes its arguments, as in DuckDB.

**Tests.** `tests/sql/expressions/test_volatile_expression_evaluations.py`.
