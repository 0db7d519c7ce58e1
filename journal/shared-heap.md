# One heap for all task threads

**Problem.** A request of the varied tuning half took 89 ms of worker CPU time alone and 159 ms at peak. The kernel had 11% of the
samples alone and 31% at peak, mostly page faults, page clearing and TLB shootdowns. A busy worker has dozens of task threads. Each had
a jemalloc arena and shared a few glibc arenas, and both allocators returned large blocks to the kernel quickly, so most tasks ran on new
4 KiB pages. DuckDB also purged every arena whenever an instance changed its memory limit, which happens between tasks.

| Option | Assessment |
|---|---|
| Tune glibc, or move only `operator new` to jemalloc | [Tried on freight](traffic-fixed-cost.md) without a gain. Those queries allocate little. |
| Use the column cache's huge-page pool | It has one mutex, and needs the size of a freed block. Not built. |
| One jemalloc arena per four running threads, on huge pages, for `operator new` and DuckDB (chosen) | Free pages decay over 60 s. The existing monitor still purges them above three quarters of the memory limit. |

With this change alone, worker CPU time at peak fell from 159 to 139 ms per request, and a worker's peak resident memory from 4.9 to 3.1 GB.
Each figure is the first round after a start, of 1,500 and 1,000 requests, on a machine with a load average of about 30 and 100.

**What was wrong at first.** Clearing huge pages had 28% of the samples in that round, and still 5 to 20% when one query was repeated.
jemalloc releases a free range above its `oversize_threshold` at once, whatever the decay time, so the threshold is now unlimited. The share for
TPC-H q18 then fell from 19% to 6%.

**Costs.** An idle worker keeps its free memory for a minute. A growing heap touches whole huge pages, which is slow under a hypervisor.
Clearing each allocation [for privacy](memory-clearing.md) remains 3 to 10% of the large queries' profiles.
