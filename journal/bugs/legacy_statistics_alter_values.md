# Deprecated Parquet statistics altered sorted values

**Found by.** An independent tester (a model), at c996b9a.

**How it showed.** With `--cluster-by`, an unsigned 3,000,000,000 was stored as 256.

**Cause.** The deprecated bounds are in signed order. DuckDB trusted them, and its sort narrowed the column to one byte.

**Fix.** The reader of Parquet inputs removes all statistics and Bloom filters from the file's metadata before DuckDB
sees them.

**Cost.** A sort cannot narrow its columns by the input's bounds.

**Tests.** `tests/loading/test_legacy_statistics_keep_values.py`.
