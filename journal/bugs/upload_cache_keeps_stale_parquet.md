# The upload cache stored a Parquet file's old rows under its new checksum

**Found by** an independent tester of the clients, a model.

**Symptom.** After a file was rewritten in place with the same size within one second, every new session got the old
answer.

**Cause.** DuckDB's external file cache identifies a file by inode, size and whole seconds, and served the old footer to
the scan whose rows were cached.

**Fix.** Before a scan whose rows are kept, the client arms its change detection and then evicts the files from DuckDB's
external file cache and its Parquet metadata cache.

**Cost.** Such a scan reads the file from the operating system's cache instead of DuckDB's.

**Tests.** `tests/placement/test_upload_cache_detects_changed_parquet.py`.
