# indented_comment_becomes_row

**Found by.** An independent tester (a model) of the last fixes.

**Symptom.** In a tab-separated file, a comment that is indented with a tab and a space fails the query, or adds a row
of NULLs if the file has two columns. DuckDB skips it in the last line, and elsewhere corrupts the next row.

**Cause.** The fix of blank_row_before_comment makes a row of every line with a delimiter and then spaces before a
comment, even if all its fields are blank.

**Fix.** At the start of each line, `RowEnds::UnindentComment` moves a comment to the first byte if only indentation
that ends with a tab and one space precedes it. A tab directly before the comment still ends an empty field, as in DuckDB.

After several spaces, `RowEnds::FinishRow` decides at the end of the line. It skips the line only if DuckDB's scanner
would return no row for it: either it has found the comment character, or the line has the wrong number of fields. If
that character was only detected and the line could be a row, the query fails with the file, the line and the option.
As in DuckDB, such a line is a comment if no row follows and no field follows the comment character.

**Limit.** If DuckDB overlooks the comment character and the line is a valid row, it stays a row. `  #12 Harbour Road`
cannot be told from a comment, and DuckDB returns it.

**Failed attempt.** Skipping every indented comment dropped rows; see
[indented_value_becomes_comment](indented_value_becomes_comment.md).

**Failed attempt.** Deciding this in `SetComment` missed long comments after two spaces. DuckDB never assigns
`transition_array.comment`, so its scan of eight bytes at a time can pass the comment character in an unquoted value.
That mask is left as it is: with a detected comment character, it would cut values that DuckDB returns whole.

**Cost.** An ambiguous line fails the query, even if the next row starts with NULL, so that DuckDB does not alter it.
Entries of the file cache are parsed again once.

**Test.** `tests/csv/test_indented_comment_is_skipped.py`
