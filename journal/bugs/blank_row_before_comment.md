# blank_row_before_comment

**Found by.** A comparison of generated CSV files, during the fix of trailing_comments_drop_rows.

**Symptom.** With the option `comment`, a row such as `2, #note` was dropped, and could alter the next row. Plain DuckDB
does the same.

**Cause.** `StringValueResult::UnsetComment` takes a last value of spaces for a line that is only a comment.

**Fix.** While it looks for the ends of rows, `RowAlignedScanner` starts such a comment at the first space, so the value
is NULL as in `2,#note`.

**Cost.** With `comment`, a file's last block is scanned once more.

**Test.** `tests/csv/test_blank_row_before_comment_is_kept.py`
