# A buffer boundary dropped a short last row or kept a space

**Found by.** An independent tester (a model), in a review of the sequential CSV reader; c996b9a and DuckDB have it too.

**How it showed.** Across a multiple of 32,000,000 bytes, a last row with too few fields and no line ending was dropped,
and `"Lyon"  ,` became `'Lyon '`.

**Cause.** DuckDB has separate code for a value that spans two buffers. It does not finish a row at the end of the file,
and takes spaces after a quote for an escape.

**Fix.** The scan [cuts the text at row ends](csv_buffer_boundary_alters_values.md), so no value spans two buffers.

**Failed attempt.** A check of 64 KiB on each side of each boundary missed pipes, other encodings and longer lines.

**Tests.** `tests/csv/test_buffer_boundary_keeps_short_row.py`.
