# `--skip-rows` dropped a data row below a title of two lines

**Found by.** An independent tester (a model), at c996b9a.

**How it showed.** A load stored one of two rows if the quoted title had a line break.

**Cause.** The loader counted lines and added to that count, and DuckDB then skipped as many rows.

**Fix.** One parser skips the rows that start within the given number of lines. A cell that continues below them is
skipped whole if its quote is closed properly, and is refused otherwise.

**Cost.** A script that counted a title of several lines as one row, and skipped further rows, must count lines, as
`--help` says.

**Tests.** `tests/csv/test_skip_rows_keeps_first_row.py`; `SkippedLinesAreCountedOnce` in
`tests/unit/ingest/input_test.cpp`.
