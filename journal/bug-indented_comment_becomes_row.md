# indented_comment_becomes_row

**Found by.** An independent tester (a model) of the last fixes.

**Symptom.** In a tab-separated file, a comment that is indented with a tab and a space fails the query, or adds a row
of NULLs if the file has two columns. DuckDB skips it in the last line, and elsewhere corrupts the next row.

**Cause.** The fix of blank_row_before_comment makes a row of every line with a delimiter and then spaces before a
comment, even if all its fields are blank.

**Fix.** At the start of each line, `RowEnds::UnindentComment` moves a comment to the first byte if only indentation
that ends with a tab and one space precedes it. A tab directly before the comment still ends an empty field, as in DuckDB.

**Open.** A short comment after a tab and two or more spaces still becomes a row of NULLs or an error. Skipping every
indented comment dropped rows; see [indented_value_becomes_comment](bug-indented_value_becomes_comment.md).

**Failed attempt.** Deciding this in `SetComment` missed long comments after two spaces. DuckDB never assigns
`transition_array.comment`, so its scan of eight bytes at a time can pass the comment character in an unquoted value.
That mask is left as it is: with a detected comment character, it would cut values that DuckDB returns whole.

**Cost.** None. Entries of the file cache are parsed again once.

**Test.** `tests/bugs/wrong_answers/test_indented_comment_becomes_row.py`

Long comments after several spaces also fail, as in DuckDB. `test_long_comments_after_several_spaces` has the input that the first fix accepted.
