# worker_memory_limit

**Found by.** An independent tester (a model) of the known leads on hangs.

**Symptom.** Concurrent queries that can spill take a worker past its memory limit by a quarter.

**Cause.** The shares left 9% of the limit for everything else, and nothing gave way when that was not enough.

**Fix.** `ResidentMemory` measures the process. Every 25 ms it sets the capacity of the column cache to what the rest
leaves below 85% of the limit. A task or decoder that would come closer to the limit releases free pages and waits for
that resize first. The resize runs on the monitor's thread, because an allocating thread can hold the cache's mutex, and
would count the freed columns as its own.

**Cost.** A worker whose tasks use all their memory has a smaller column cache meanwhile.

**Test.** `tests/memory/test_worker_memory_limit.py`
