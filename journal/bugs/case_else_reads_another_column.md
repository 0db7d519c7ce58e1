# case_else_reads_another_column

**Found by.** An independent tester (a model) of the corrections of the planner.

**Symptom.** `CASE WHEN a = 10 THEN 0 ELSE b END` returned `a` for `b`, if both came from a sampled or volatile input of
a join and had no location in the statement, or were subqueries of similar views.

**Cause.** To evaluate a volatile subquery in `nullif` once, columns whose plans had equal locations were taken for
copies. Locations of different statements collide, and many references have none.

**Fix.** That rewrite is removed. Its [replacement](volatile_expression_evaluations.md) first proves that the
`CASE` is an expansion, so it does not change a searched `CASE`.

**Cost.** None.

**Test.** `tests/placement/test_case_else_reads_its_column.py`
