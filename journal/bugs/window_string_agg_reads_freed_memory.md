# `string_agg(...) OVER ()` crashed a multithreaded client

**Found by** an independent tester, a model, that replayed DuckDB's tests on remote tables.

**Symptom.** A segmentation fault over a local union, as in DuckDB 1.4.3.

**Cause.** Each thread combines its state into the partition's with its own arena. An arena without a block dereferences a null pointer when
it reallocates another thread's string. From the code, the result also points into an arena that its thread frees while others read it.

**Fix.** `ProtectWindowStrings` gives the arena a block before the combine step, and copies the result. Copying alone, the first attempt,
did not stop the crash.

**Cost.** One more copy of each result.

**Test.** `tests/sql/windows/test_window_string_agg.py`
