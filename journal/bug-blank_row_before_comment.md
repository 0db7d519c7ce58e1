# blank_row_before_comment

**Found by.** A comparison of generated CSV files, during the fix of trailing_comments_drop_rows.

**Symptom.** With the option `comment`, a row such as `, #note` is dropped, and its NULLs go to the next row. Plain
DuckDB does the same.

**Cause.** Not traced. The extension uses DuckDB's scanner for the fields of a row.

**Fix.** None. The bug is open, and no fix has been tried yet.

**Test.** `tests/bugs/inherited/test_blank_row_before_comment.py`
