# Valid Spark files with LZ4 or delta-encoded decimals were refused

**Found by.** An independent tester (a model), at c996b9a.

**How it showed.** `INVALID_INPUT` for `compression=lz4`, and for wide decimals in version 2 pages without a dictionary.

**Cause.** DuckDB's reader lacks Hadoop's LZ4 framing, and decodes `DELTA_BYTE_ARRAY` only for strings.

**Fix.** Delta-encoded decimals and UUIDs are read as bytes and decoded. An LZ4 file is copied with `LZ4_RAW` pages.
`BYTE_STREAM_SPLIT` on other types than `FLOAT` and `DOUBLE`, and delta-encoded `FLOAT16`, stay refused, now with the
file and the column.

**Failed attempt.** The first version lost the Hive columns of an LZ4 file, because only CSV files were expected to have
copies. A new test showed it.

**Cost.** An LZ4 file takes its size again in the temporary directory, and one thread recompresses it.

**Tests.** `tests/loading/test_spark_encodings_are_accepted.py`; the tests of LZ4 frames and encodings in
`tests/loading/test_parquet_inputs.py`.
