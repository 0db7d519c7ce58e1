# wide_rows_exceed_worker_memory

**Found by.** An independent tester (a model) of isolation and access.

**Symptom.** Very long strings, stored or uploaded, take a worker to several times its memory limit.

**Cause.** For uploads, that of [wide_input_rows_exceed_memory](wide_input_rows_exceed_memory.md). For stored rows,
that of [string_scan_exceeds_worker_memory](string_scan_exceeds_worker_memory.md).

**Fix.** See those two.

**Cost.** Decoding one column of a row group needs about twice its size. If the worker cannot free that much, the query
fails with `LIMIT_EXCEEDED`, where it used to exceed the limit.

**Test.** `tests/memory/test_wide_rows_fit_worker_memory.py`
