# A wrong null count in a Parquet file altered values

**Found by.** An independent tester (a model), at c996b9a.

**How it showed.** A load stored uninitialized memory, NULL or rounded values if `null_count` wrongly equalled the
number of values.

**Cause.** DuckDB took the column for all NULL, folded the exactness test to true, and narrowed the column in the sort.

**Fix.** The reader of Parquet inputs removes all statistics and Bloom filters from the file's metadata before DuckDB
sees them.

**Cost.** A sort cannot narrow its columns by the input's bounds.

**Tests.** `tests/loading/test_wrong_null_count_keeps_values.py`.
