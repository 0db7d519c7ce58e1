# A Parquet page that did not match its checksum was loaded

**Found by.** An independent tester (a model), at c996b9a.

**How it showed.** One flipped bit in a Spark file changed a stored integer, with exit status 0.

**Cause.** DuckDB's reader ignores the CRC in a page's header.

**Fix.** `ingest/parquet_pages` walks the pages of every input and verifies each CRC before any row is stored. The error
names the file, the column and the offset.

**Cost.** One thread reads every page header once more, and every page that has a CRC. The time was not measured.

**Tests.** `tests/loading/test_page_checksum_is_verified.py`; `test_dictionary_and_data_pages_are_verified` in
`tests/loading/test_parquet_inputs.py`.
