# case_else_reads_another_column

**Found by.** An independent tester (a model) of the corrections of the planner.

**Symptom.** `CASE WHEN a = 10 THEN 0 ELSE b END` returned `a` for `b`, if both came from a sampled or volatile input of
a join and had no location in the statement, or were subqueries of similar views.

**Cause.** To evaluate a volatile subquery in `nullif` once, columns whose plans had equal locations were taken for
copies. Locations of different statements collide, and many references have none.

**Fix.** That rewrite is removed. The bound plan has no proof that two subqueries are copies.

**Cost.** A volatile subquery as such an operand is evaluated twice again (volatile_expression_evaluations).

**Test.** `tests/bugs/wrong_answers/test_case_else_reads_another_column.py`
