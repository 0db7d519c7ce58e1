# A query refused UTF-16 files that `load` reads

**Found by.** An independent tester (a model), at c996b9a.

**How it showed.** Files with a column that `load` widens, or with a quoted CRLF in the first row, gave DuckDB's error.

**Cause.** The fallback did not widen types, and DuckDB took the line end of the clean copy from the quoted field.

**Fix.** The fallback widens types as `load` does, and states the copy's line end.

**Cost.** A file that needs wider types is read again.

**Tests.** `tests/csv/test_queries_accept_loadable_files.py`.
