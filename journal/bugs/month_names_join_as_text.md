# month_names_join_as_text

**Found by.** An independent tester (a model) of the last batch of fixes.

**Symptom.** Dates such as `14 Mar 2024` were compared as text in a join condition, or through `trim`, `coalesce` or
`greatest`, while their cast elsewhere succeeded.

**Cause.** Only a direct operand of a comparison counted as compared, and the sides of a join condition did not count.

**Fix.** The tracer follows text-valued expressions to their columns, for join conditions, comparisons, sort
keys, `greatest` and `least`. The cast then fails as in DuckDB.

**Rejected or failed.** Counting equality joins too refused the join on text of `test_cast_of_join_key`, so only the
other conditions count.

**Cost.** More statements must cast every use of such a column.

**Test.** `tests/csv/test_month_names_join_as_dates.py`
