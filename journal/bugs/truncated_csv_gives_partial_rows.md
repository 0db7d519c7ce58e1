# A query used part of a truncated file, and guessed dates in later files

**Found by.** An independent tester (a model), at c996b9a.

**How it showed.** A cut `.csv.gz` or `.csv.zst` gave a partial count. With `union_by_name`, `02/01/2026` in the second
file was read as 2 January.

**Cause.** DuckDB takes the end of the input for the end of the stream. The check for ambiguous dates examined the first
file only.

**Fix.** The extension uses [the loader's decompressors](concatenated_gzip_loses_rows.md), which fail if the input
ends within a frame. With `union_by_name`, each file's detected formats are checked.

**Cost.** The date check reads more files.

**Tests.** `tests/csv/test_truncated_file_is_refused.py`; `test_corrupt_gzip_trailer_fails_query`
in `tests/csv/test_saved_files.py`.
