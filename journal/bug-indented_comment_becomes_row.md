# indented_comment_becomes_row

**Found by.** An independent tester (a model) of the last fixes.

**Symptom.** In a tab-separated file, a comment that is indented with a tab and a space fails the query, or adds a row
of NULLs if the file has two columns. DuckDB skips it in the last line, and elsewhere corrupts the next row.

**Cause.** The fix of blank_row_before_comment makes a row of every line with a delimiter and then spaces before a
comment, even if all its fields are blank.

**Fix.** None. The bug is open. That fix stays, because the silent loss of rows was worse. A line that holds only white
space before its comment should become a comment as a whole.

**Test.** `tests/bugs/wrong_answers/test_indented_comment_becomes_row.py`
