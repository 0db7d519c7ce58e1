# wide_csv_rows_exceed_client_memory

**Found by.** An independent tester (a model) of the last CSV and client fixes.

**Symptom.** A query on a CSV file fails if 2,048 consecutive rows exceed the client's `memory_limit`.

**Cause.** The sequential reader, which the fix of `csv_range_boundary_loses_rows` introduced, pins every buffer of a
chunk of 2,048 rows.

**Fix.** A chunk ends with its [block of whole rows](csv_buffer_boundary_alters_values.md), which has about 1 MiB.
The scanner also kept every unescaped value until the end of the file; it now frees them after each block.

**Cost.** Wide rows come in smaller chunks.

**Test.** `tests/csv/test_wide_rows_fit_client_memory.py`
