# indented_value_becomes_comment

**Found by.** An independent tester (a model) of the last fixes.

**Symptom.** A CSV row whose first non-empty value was padded and started with the comment character, as in `  #12
Harbour Road`, was dropped. DuckDB returns it.

**Cause.** 89993dd made a comment of every line with only indentation before the comment character. DuckDB can overlook
that character after two spaces.

**Fix.** The rule applies only after a tab and exactly one space in a tab-separated file, where DuckDB always starts a
comment. None of the tester's 900 generated files now differs where DuckDB and the build before 89993dd return the same
rows; 39 did.

Such a value also became NULL if the text of a block ended shortly after its comment character, because the scan for
row ends found that character in the incomplete row. Comments are now moved only in complete rows.

**Cost.** [indented_comment_becomes_row](indented_comment_becomes_row.md) needed a second fix. Entries of the file
cache are parsed again once.

**Test.** `tests/csv/test_indented_value_is_kept.py`
