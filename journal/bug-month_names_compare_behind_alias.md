# month_names_compare_behind_alias

**Found by.** An independent tester (a model) of the answers and clients.

**Symptom.** A statement that casts a CSV column of dates such as `14 Mar 2024` also compared it as text, behind an
alias, in a sort expression or in an equality join, where DuckDB fails.

**Cause.** Only bare column references were traced, and an equality join does not count as a comparison.

**Fix.** `column_uses.cpp` traces text through the whole plan. Open: an equality join of that text with ISO dates as
text matches nothing, where DuckDB fails on the cast; that case is marked as expected to fail. Counting such a join as a
comparison was tried and undone, because it refused the valid join with a remote column of the same month names, and the
client cannot see which form the remote text has.

**Test.** `tests/bugs/wrong_answers/test_month_names_compare_behind_alias.py`
