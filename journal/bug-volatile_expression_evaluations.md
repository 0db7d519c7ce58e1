# random() was evaluated twice for one row

**Found by** an independent tester of loading and public bug reports, a model.

**Symptom.** `GROUP BY floor(random() * 4) ... HAVING bucket >= 1` returned bucket 0, and `floor(random() * 2)::INTEGER
* 10 IN (0, 10)` dropped rows.

**Cause.** Filter pushdown copies a grouping key, and a short `IN` list is expanded into comparisons. Neither tests for
volatility.

**Fix.** A volatile grouping key is computed in a projection, which stops the filter. An `IN` with a volatile operand is
hidden in a placeholder call during optimization. `nullif` and `CASE x WHEN` copy their operand before binding.
`ShareCaseOperands` recognizes the copies by their common locations in the statement. It moves the `CASE` into a lambda
function over one element, which captures the operand. The
corrections of `LIKE ... ESCAPE` and `date_part` capture volatile arguments in the same way. The volatile operands of
`fill`, of calls with an argument order and of frame bounds are computed in a projection.

**Failed attempt.** Computing the `CASE` operand in a projection missed lambda functions and join conditions, and caused
`volatile_operand_moves_below_guard`, `volatile_operand_makes_cross_product` and `cast_moves_below_volatile_guard`.

**Cost.** Such an `IN` compares with each value, also in a long list. Such a `CASE` builds a list for each row, and is not
simplified.

**Open.** A volatile subquery as the operand is still run once per copy; sharing it caused
`case_else_reads_another_column`, and was undone. Other built-in macros, such as `fmod`, still evaluate a volatile argument wherever their body names it. DuckDB
2.0.1 is right for `fmod`, and has the fault in `nullif`. Equal locations alone do not identify a copied argument: two
calls of a macro whose body draws a number have them too, and must stay separate.

**Tests.** `tests/bugs/inherited/test_volatile_expression_evaluations.py`.
