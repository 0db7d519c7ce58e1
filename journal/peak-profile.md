# The profile of peak traffic

## Problem

Peak throughput was 4.5 times the peer's, and the goal of 10 times needs about 27 ms of server CPU time per query.

All figures are from 100 million rows on 2 workers, 120 sessions and 100 queries in flight. The servers had their own
cores, but other jobs kept the machine's load average between 30 and 300. One build then measured anywhere from 68 to
90 ms per query, because memory and hyperthreads are shared. Shares of `perf` samples varied far less, so most gains below
are stated as shares. [The benchmark page](../docs/benchmarks.md) has the total, from an idle machine.

## Where the time went

| Share of all server CPU time at `824e0f1` | |
|---|---|
| Fetching, decoding and indexing inputs, mostly for q08 and q09 | 25% |
| gRPC and the kernel's wake-ups, on the coordinator and the workers | 17% |
| Gathers from bit-packed columns | 11% |
| Run index lookups and run expansion | 6% |
| Dense aggregation | 5% |
| etcd | 5% |
| Deserializing, preparing and closing a task's plan | 3% |
| Validating and staging the plan on the coordinator | 1.6% |
| Column cache hits | 1.5% |
| The run queue; the workers' monitor threads | 1% each |

Across these, page faults were 6% and malloc 6.5%. We expected plan handling to be large, and a plan cache to pay; it
could save 3% at most.

**The benchmarks omitted etcd.** They read the CPU clock of each catalog member's supervisor, and etcd is its child. So
earlier CPU times per query are about 5% too low at peak, and more at low load. Throughput and latency were right.

## Changes

| Change | Gain by itself |
|---|---|
| [One prefetch per gathered value](scan-roofline.md#one-prefetch-per-line-was-a-mistake) | 16 to 43% of a gather, in a microbenchmark |
| [Larger batches of catalog reads](pinning-the-head.md#larger-batches-under-load) | etcd from 5 to 6% to about 3% |
| Fewer tasks on a worker with a backlog | 8% of q07's task time, relative to q02's in the same round, in three alternating rounds. None for q01 and q02, which already had one or two tasks per worker at this size. |
| A packed vector that already has the column's final frame is copied, rank lookups are vectorized, and the pool keeps freed huge pages up to half of the used bytes | Together, q08's tasks from 350 to 205 ms in one round each. Decompression and hashing, which did not change, took 48 and 44 ms. The first round had older workers whose memory grew more, so this overstates the gain. |
| The column cache remembers serialized types | At most 0.6%, the function's share before |
| A task's empty result skips the client's settings | At most 0.5%, likewise |
| A busy worker checks each call for cancellation less often | At most 0.5%, likewise |

On an idle machine, `25efff4` ran 186 queries per second (184 to 201) against 151 (140 to 152) for `824e0f1`, alternating.
That includes other work, above all [sharing table broadcasts between users](shared-broadcasts.md), which took q09's tasks from
about 500 ms to between 100 and 180. A short query alone shows no gain.

## What failed

| Trial | Result |
|---|---|
| mimalloc | conda-forge's library exports no `malloc`, so preloading it does nothing. With a wrapper that does, allocation was 6.3% against 6.2%: the cost is cache misses on cold memory. |
| Every `operator new` of 64 KiB or more from the huge page pool | Page handling 5.8% against 6.2%. Most faults come from caches that are still growing. |
| glibc's and DuckDB's heaps on huge pages, without fast bins | Page handling rose from 7.2 to 9.7% on short queries. |
| The code of DuckDB, gRPC and protobuf remapped to huge pages | The share of the scan kernels, which should have risen, was 22.2% against 23.1%. |
| gRPC's `pollset_alternative` experiment | gRPC 10.2% against 9.9%. |
| `SCHED_BATCH` for the workers, the coordinator and etcd | Total CPU time over task time was 1.51, 1.43 and 1.53 against 1.60, 1.61 and 1.53, alternating. But at 12 queries a second the short p50 rose from 39 ms to 43 and 40 ms, and the p99 was 157 and 140 ms against 161 and 101. Latency matters more, so it was not adopted. |
| Other loops for dense aggregation | Mapping a cell and counting it takes 0.85 to 1.0 ns per row. Two loops took 0.86 to 1.39 ns and a vector gather 1.07 to 1.19. One update in memory alone takes 0.55. |

**A wrong result reached the main branch.** The vectorized run lookup read key ids at an offset of 1, and a concurrent
commit removed that offset from the array. The two merged without a conflict, and the fuzzer had run only before the
rebase. Commits `949bf2e` to `f5c5a6e` give wrong joins; `8349e11` fixed it.

## What remains

The profile is flat. Gathers are 10%, dense aggregation 8%, gRPC's library 7%, and malloc, page handling and wake-ups 6%
each. Three changes of design could each save more than 2%, by our estimates:

- Each worker still decodes and indexes all of q08's upload, about a sixth of the traffic's CPU time. Indexing only the
  rows within the bounds of its own row groups would save up to a quarter of that on two workers.
- The last stage of a short query is a third call to a worker. Running it on the coordinator would save about 3%, but
  would execute clients' plans in a process that serves hundreds of other queries and has no CPU scheduler.
- Memory waits do not overlap with arithmetic, because a batch is gathered and then aggregated. Issuing the next batch's
  prefetches from the other kernels could save about 6%.

Together they would not reach 27 ms.
