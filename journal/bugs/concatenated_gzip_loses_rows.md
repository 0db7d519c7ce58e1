# A gzip file of several members lost its last rows

**Found by.** An independent tester (a model), at c996b9a.

**How it showed.** `load` acknowledged 3,180 of 6,000 rows if a member's footer started 32,768 bytes before the end of
the file. A query missed the same rows.

**Cause.** DuckDB refills its input buffer after each member, and ends the stream if that read returns nothing, although
the buffer still holds members. `load` verified the file with zlib, but read it with DuckDB.

**Fix.** `ingest/compressed_input` replaces DuckDB's gzip and zstd readers with zlib and zstd, in `load` and in the
extension. The bytes that are verified are now the bytes that are parsed. Earlier cache entries are not used.

**Cost.** Queries compute gzip checksums. `load` no longer needs a separate pass to verify a file.

**Tests.** `tests/csv/test_concatenated_gzip_is_read_whole.py`; `tests/csv/test_round_trip.py`.
