# The disk cache yields to spills

**Problem.** On 40 workers, a 7 GiB cache and spill files filled each 8 GiB disk, and 25 of 6,717 requests failed. The
default capacity, 64 GiB, would fill any smaller disk by itself.

| Option | Outcome |
|---|---|
| One byte budget for the cache and all spills | Not built. DuckDB's temporary files, compaction and other processes would each need accounting. |
| A capacity that follows the free space | Chosen. It is recomputed before each cache write and every 100 ms, so admission and eviction use the usual ranks. A reserve of 1 GiB absorbs 10 GB/s. |
| Clear the cache on ENOSPC and run the task again | Added, so that a task's success does not depend on the timing of that check. Alone, it would lose the whole cache to each spill. |

**A second cause** appeared only in the test on a 128 MiB tmpfs. DuckDB limits an instance's temporary files to 90% of the
space that is free at its first spill, for the instance's lifetime. With a full cache that was 12.5 MiB, and a sort failed
with the non-retryable `LIMIT_EXCEEDED` before the cache saw any pressure. Setting `maximum_swap_space` in `DBConfig` had no
effect; the limit must be set on the running buffer manager.

A query that cannot fit beside an empty cache does end with `UNAVAILABLE`, but after 27 task attempts and 121 s, which is
too slow for the test suite.
