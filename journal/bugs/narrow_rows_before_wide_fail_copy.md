# narrow_rows_before_wide_fail_copy

**Found by.** An independent tester (a model) of recent fixes.

**Symptom.** If 16,384 narrow rows preceded 2,048 rows of 140 KB in one row group, a correction, `files` and `compact`
failed with `LIMIT_EXCEEDED`. The first two were a regression of the fix of wide_rows_cannot_be_deleted.

**Cause.** `RunCursor::BufferRows` inferred the width of the next rows from the previous ones, and appended 2,048 wide rows
to one batch, which passed its limit of 256 MiB. The merge sized its output chunks in the same way.

**Fix.** The cursor measures each row, and appends about 1 MiB at a time. An output chunk ends after 8 input chunks.

**Cost.** One more pass over the lengths of strings and lists in a merge. It was not measured.

**Test.** `tests/loading/test_narrow_rows_before_wide_rows.py`
