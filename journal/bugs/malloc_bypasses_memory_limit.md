# malloc_bypasses_memory_limit

**Found by.** An independent tester (a model) of isolation and access.

**Symptom.** `reservoir_quantile` with a large sample takes a worker past its memory limit, and cancelled calls leak.

**Cause.** The execution guard did not see `malloc`, `calloc`, `realloc` or the aligned forms.

**Fix.** They count while a guard checks the thread, and not during network reads, in which gRPC frees the blocks of
other threads. Their callers expect no exception, so the guard refuses a call from DuckDB by abandoning the expression,
or with a null pointer outside one. The blocks of DuckDB, and those of 1 MiB or more of the C library, are freed with an
abandoned call. Those of other libraries are only counted, because their caches outlive the call.

**Cost.** A few instructions for each call.

**Test.** `tests/memory/test_malloc_counts_toward_limit.py`

**A regression of the fix.** With `malloc` counted, the median of 70 million distinct values crossed a task's guarantee of
128 MiB and was refused in 3 of 6 runs, because the process had no room for a second copy of all that state. An allocation
is now checked before it is made, so a task needs room only for it, and for as much as it borrows beyond the guarantee.
We did not find out why the resident memory differs between runs.
