# month_names_compare_behind_alias

**Found by.** An independent tester (a model) of the answers and clients.

**Symptom.** A statement that casts a CSV column of dates such as `14 Mar 2024` also compared it as text, behind an
alias, in a sort expression or in an equality join, where DuckDB fails.

**Cause.** Only bare column references were traced, and an equality join did not count as a comparison.

**Fix.** `column_uses.cpp` traces text through the whole plan. An equality join counts unless both columns have one
name.

**Cost.** A statement that casts such a column, and joins its text to a column of another name, fails as in DuckDB. Cast
both keys.

**Test.** `tests/bugs/wrong_answers/test_month_names_compare_behind_alias.py`
