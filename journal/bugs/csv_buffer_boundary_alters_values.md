# DuckDB's sequential CSV reader alters values at a buffer boundary

**Found by.** The developer (a model), by fuzzing `parallel = false` with small buffers.

**How it showed.** In a CRLF file, a blank line at the end of a buffer (32 MB by default) put an LF before the next
row's first value. With a delimiter of several bytes, a quoted value across the boundary gained or lost characters.

**Cause.** `StringValueScanner::ProcessOverBufferValue` in DuckDB 1.4.3 joins the two parts of a value with other rules
than the main loop.

**Fix.** `load` does not use that reader. For queries, `RowAlignedScanner` cuts the decoded text into blocks of whole
rows, and gives each to DuckDB's scanner as a file of one buffer, so that code never runs. A first pass of DuckDB's own
scan loop finds the row ends. In 8,000 generated files, malformed ones included, rows and error lines equalled those of
DuckDB with one buffer, except for 3 unclosed quotes that only the extension reports.

The comparison also showed that DuckDB returns no row if both `strict_mode = true` and `new_line = '\r\n'` are given.
The binding now clears the flag that selects that code. DuckDB also dropped the rest of the buffer if a skipped row had
text after a closing quote, so the scanner skips those rows itself.

**Failed attempt.** Examining the bytes at each boundary in advance, and reading an affected file as one buffer, missed
pipes, [other encodings](csv_boundary_check_ignores_encoding.md) and long lines.

**Cost.** The first pass: 2.4 s of CPU time for 293 MB, against 1.8 s for DuckDB's sequential reader, on a busy machine.
No file is decompressed twice or held whole in memory any more. Earlier entries of the file cache are not used.

**Tests.** `tests/csv/test_buffer_boundary_keeps_values.py`; `tests/csv/test_row_blocks.py`.
