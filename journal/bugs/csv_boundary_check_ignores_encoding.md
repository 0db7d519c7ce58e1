# csv_boundary_check_ignores_encoding

**Found by.** An independent tester (a model) of the last CSV and client fixes.

**Symptom.** A query on a Latin-1 or UTF-16 CSV file of over 32 MB can alter a value, or drop a short last row, at each
multiple of 32 MB.

**Cause.** The check before the scan examined offsets of the encoded file, but DuckDB's buffers hold decoded text.

**Fix.** The check is gone: the scan [cuts the decoded text at row ends](csv_buffer_boundary_alters_values.md).
It also opens such a file anew, because DuckDB keeps the decoder's state when it rewinds a compressed file after
sniffing, and seeks to a decoded offset when it reloads an evicted buffer.

**Cost.** The first buffer of such a file is decoded twice.

**Test.** `tests/csv/test_boundary_check_uses_encoding.py`
