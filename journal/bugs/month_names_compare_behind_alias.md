# month_names_compare_behind_alias

**Found by.** An independent tester (a model) of the answers and clients.

**Symptom.** A statement that casts a CSV column of dates such as `14 Mar 2024` also compared it as text, behind an
alias, in a sort expression or in an equality join, where DuckDB fails.

**Cause.** Only bare column references were traced, and an equality join does not count as a comparison.

**Fix.** `column_uses.cpp` traces text through the whole plan. An equality join counts as a comparison, so that the cast
fails as in DuckDB, unless the other key is a CSV column of the same format, or only rows with a match can reach a cast.
Without a match, DuckDB then has no error either.

**Failed attempt.** Counting every equality join refused the valid inner join with a remote column of the same month
names. The client cannot see which form the remote text has.

**Cost.** An outer join with such remote text, or an inner join with a cast in a filter, gets DuckDB's error.

**Test.** `tests/csv/test_month_names_behind_alias.py`
