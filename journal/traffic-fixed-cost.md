# The cost of a query outside its operators

**Problem.** A query took 115 to 124 ms of server CPU time in traffic and 84 ms alone, and single runs of q03 to q06 were
sometimes 100 ms more expensive for no visible reason. All figures: 100 million rows, 2 workers, 8 server cores.

## Where the difference was

- **Second copies.** From a query's twelfth sample, `CacheWarmer` has each worker fetch and transcode the other copy of its
  columns. Runs of q02 cost 470 to 500 ms while the object store was active and 93 to 128 ms otherwise (busy machine,
  100 ms of idle time included). The work happens once, so the product is unchanged and the benchmarks now wait for it.
- **Caches are per user.** One session reuses q09's index of the claims (140 ms); another user builds it again (700 to
  970 ms before [that was optimized](key-indexes.md)). Sharing it was rejected: its key is a 64-bit checksum that a user could collide.
- **Growing memory.** The first round after loading is the slowest: 67, 60 and 53 ms per query in three rounds, while a
  worker grows to 8.4 GB. q08's tasks took 523 ms on growing workers and 343 ms on 3 GiB workers that reuse memory. First
  touches of guest memory are the likely cause, but thread counts and upload hits differ too.
- **Polling.** Each queued query woke the coordinator every 25 ms and each worker every 50 ms. The coordinator's interval
  now grows with the query's age: 13.2 ms per query before, 12.3 and 12.4 ms after, with overloaded clients and so with short
  queues. That is within the noise of that machine.

## What was tried

Idle machine, 100 sessions, 100 in flight, 2,000 requests after a restart. Each value is one round. *Busy cores* is the CPU
time divided by the duration. All rows but the second include the hand-over on the same core. The first round after
loading (111 queries per second, 67.4 ms) is not in the table.

| Variant | Queries/s | CPU per query, ms | Coordinator, ms | Busy cores |
|---|---|---|---|---|
| **Slot handed over on the same core** | 139, 151, 153 | 53.6, 49.1, 49.4 | 5.2, 5.1, 5.0 | 7.46, 7.41, 7.54 |
| The kernel places the woken thread | 129, 146 | 56.3, 50.3 | 5.6, 5.2 | 7.26, 7.33 |
| 6 slots for 4 threads | 132 | 54.7 | 5.2 | 7.19 |
| 8 slots under `SCHED_IDLE` | 138 | 53.8 | 5.9 | 7.40 |
| Task threads at nice 10 | 154 | 48.5 | 4.8 | 7.46 |
| Tasks 4 to 6 times as large | 156 | 47.9 | 4.7 | 7.45 |
| `operator new` on DuckDB's jemalloc | 152 | 49.8 | 5.1 | 7.55 |
| malloc keeps 256 MiB and maps from 32 MiB | 137 | 53.6 | 5.3 | 7.36 |
| malloc on huge pages | 147 | 51.2 | 5.0 | 7.50 |
| gRPC's minimal stack, without channelz | 146 | 50.4 | 5.1 | 7.37 |
| gRPC without EventEngine | 142 | 49.7 | 4.7 | 7.08 |
| Large tasks, jemalloc, minimal stack and 6 slots | 145 | 51.5 | 5.0 | 7.48 |
| Every process under `SCHED_BATCH` | 163 | 45.0 | 4.0 | 7.32 |

These CPU times omit etcd, which [explains most of the cores that seemed idle](peak-profile.md).

Only the hand-over was kept. When a task yields, no core is idle yet, so the kernel can queue the woken thread behind a
running task. Pinning it to the yielding thread's core until it wakes uses 2% more of the cores. On a busy machine, idle
time fell from 1.0 to 0.8 of 8 cores.

We expected a gain from the allocator, which has 12% of the coordinator's samples, and from larger tasks. Neither
exceeded the noise. The `SCHED_BATCH` round had 119 retries whose cause was not found, so it proves nothing; it deserves
another run.

## What remains

About 10 of the 50 ms are outside tasks, half on the coordinator and half on the workers. That profile is flat and
mostly gRPC and the kernel; planning is 12% of the coordinator and the pin 5%. Only fewer calls would reduce it. In traffic,
q08 (11 ms weighted by its share), q02 (8), q10 (6), q09 (4) and q01 (4) are the largest items. Ten times the peer's
throughput needs about 27 ms in all.

## First use through `splitplan sql -c`

A point lookup costs the coordinator 3 ms of CPU time in a warm session and 14 to 16 ms through `splitplan sql -c`. We suspected the
new connection and the schema request. But an idle coordinator uses 4 to 6 ms per 100 ms, and the client takes 130 ms to start,
so about half of the difference is not caused by the query. The two request handlers are 19% of the profile. A quarter is
the timed waits of gRPC's thread pool, which has 16 threads on this machine.

| CPU ms per query, two alternating rounds, load of about 60 on 32 cores | Warm, coordinator | `sql -c`, coordinator | `sql -c`, two workers |
|---|---|---|---|
| gRPC's default | 3.2, 3.5 | 14.2, 16.3 | 5.4, 7.0 |
| Four pool threads | 3.0, 3.3 | 10.8, 11.3 | 4.2, 4.4 |

That was not adopted. We found no setting for it, so the trial replaced `gpr_cpu_num_cores` with `LD_PRELOAD`, and its effect at peak
traffic was not measured.

In one warm lookup, the critical path was 2.9 ms for the pin, 0.8 for planning, 1.7 for queueing and 1.0 for the task. Running the
query on the cached head while the catalog confirms it would hide the pin, at the price of a restart after a commit. It was not built.
The client's 120 ms are 38% kernel and 26% dynamic linking.

A later profile of eleven short varied templates was as flat. Half of a worker's samples were in tasks, of which deserializing the plan took 4%, binding the scan 6% and DuckDB's
preparation 6% of the process; gRPC's threads took 31%. On the coordinator, planning took 18% and gRPC's event engine 34%. A plan cache could save at most a tenth, and was not built.
