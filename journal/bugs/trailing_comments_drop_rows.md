# trailing_comments_drop_rows

**Found by.** An independent tester (a model) of the fix of csv_buffer_boundary_alters_values.

**Symptom.** With `comment = '#'`, over 32 MB of consecutive rows that end with a comment gave a line size error, or no
rows with `ignore_errors`.

**Cause.** DuckDB's scan loop ends such a row with `UnsetComment`, which `RowAlignedScanner::RowEnds` did not override.
The text was taken for one row.

**Fix.** That callback also ends a row.

A comparison with DuckDB on generated files, over all options that affect row ends, showed two other differences. In
both, DuckDB's result depends on where its chunks end. It counts preceding blank lines towards `max_line_size`. It also
drops a row whose last field has only spaces before a comment, as in `, #note`, and gives that row's NULLs to the next
row of the chunk. The extension drops that row too, but its chunks end elsewhere.

**Tests.** `tests/csv/test_trailing_comments_keep_rows.py`; `tests/csv/test_row_blocks.py`
