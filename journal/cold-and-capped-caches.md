# Cold and capped worker caches

Unless stated otherwise: 100 million shipments, 2 workers of 2 threads, on a 32-core virtual machine with a load average of 50 to 200
from other jobs. Bytes are reliable; latencies from different runs are barely comparable.

## Capped caches

With memory and disk each capped at a quarter of the Parquet size, both together hold 1.65 GB. We estimate the traffic's
columns at 1.69 GB, so every duplicate or needless eviction becomes a download.

An early version of `bench.capped_caches`, with 48 sessions, 600 requests and 150
queries in flight, one run each. It counts errors (there were none) but does not check answers.

| Variant | Store reads, GB | Worker CPU per query, ms | Queries per second | Short p99, s |
|---|---|---|---|---|
| A. Before | 11.9 | 327 | 6.0 | 17.4 |
| B. Loads by priority, admission margin, size weights, LRU blocks, pooled buffers | 11.7 | 313 | 7.1 | 12.1 |
| C. B without hedges of queued tasks, a block cache of 1/32 instead of 1/8, a faster scan, exclusive disk cache | 7.7 | 231 | 8.0 | 9.1 |
| C with first-in, first-out loads | 7.8 | 242 | 4.9 | 17.5 |
| C without the exclusive disk cache | 2.2 | 185 | 6.6 | 14.5 |
| C, uncapped, run directly after C | 0.2 | 87 | 21.8 | 5.2 |

The two ablations of C ran at a load average up to twice that of C, so their latencies show no effect by themselves.

- **Hedges hid the eviction changes.** A and B had about 300 retries: a task that waited for a load looked like a
  straggler, and its duplicate loaded the same columns on the other worker.
- **Loads follow the query's priority,** and reads from disk have their own threads. Tasks already released their CPU
  slots while waiting. They still count toward the limit on started tasks.
- **An admission margin.** With equal access counts, decay favors the newest entry, as LRU does, which is the worst
  order for a repeated scan slightly larger than the cache. An entry must now rank 1.5 times above those it displaces.
  In `eviction_policy_test.cpp`, each pass over 120 entries hits all 100 resident ones.
- **The exclusive disk cache was a wrong guess.** It demoted a column on disk when it entered memory, and gave it the
  highest rank when it left. That multiplied downloads by 3.5. The likely cause is that the columns which leave memory
  are the rarely used ones. The disk policy sees only memory misses, so it already drops copies of hot columns.

## Needing fewer bytes

A later profile of capped workers was flat again: the kernel 26%, DuckDB with zstd 19%, libc 12%. No function of a miss
was worth tuning, but 1,200 queries downloaded 8.7 GB, five times the columns that they read. Two changes reduce the
working set instead.

- **Balancing keeps second copies.** A row group moves to its second choice whenever the first is busier, so with two
  workers most hot columns were cached twice. Workers now report sustained downloads into a full disk cache, and
  coordinators then stop balancing. A miss rate was the simpler signal, but it also rises after a worker fails and when
  columns are served from disk, where balancing helps. A full cache alone is the normal state of any old worker.
- **Timestamps were loaded for nothing.** Most row groups lie wholly inside a query's date range and inside one month.
  Parquet's statistics now decide such filters and group keys. Manifests could not, as they have no NULL counts. The
  statistics are encoded as one more column, so they get the disk cache, shared loads and second copies without new code.

| 2 workers of 3 threads, 64 sessions, 1,200 requests, one unchecked run each | Store reads, GB | Worker CPU per query, ms |
|---|---|---|
| Capped, before | 8.7 | 146 |
| Capped, with both changes and a new balancing rule | 2.2 | 84 |
| Uncapped, before | 0.2 | 65 |

The changes were not measured separately. [docs/benchmarks.md](../docs/benchmarks.md#cold-and-capped-caches) has three
checked rounds on an idle machine. A cap of a quarter for memory and disk together has not been measured.

## Cold workers

`python -m bench.cold_start --worker-threads 2 --queries q01 q02`, three alternating runs. q01 reads 228 MB.

| q01 from | Latency, s | Worker CPU, s |
|---|---|---|
| The object store | 1.8 to 2.6 | 2.0 to 2.8 |
| The object store, 30 ms per request | 2.7 to 4.0 | 2.4 to 3.2 |
| Disk, after a restart (one run downloaded 27 MB) | 0.35 to 0.71 | 0.67 to 0.94 |
| Memory | 0.04 to 0.10 | 0.02 to 0.07 |

| Variant | Worker CPU of cold q01 and q02, s, median of 6 |
|---|---|
| Before | 6.6 (5.8 to 8.2) |
| After | 6.4 (5.3 to 7.5) |
| After, without pooled page buffers and preallocated responses | 6.9 (6.3 to 8.9) |
| After, with 4 parallel requests per column instead of 8 | 6.1 (5.4 to 7.0) |

No change to cold loads exceeds the noise, in CPU or in latency. The profile of workers and Garage is flat: the kernel
takes 41% (clearing new pages 7%), zstd 11%, copies 6%, and our own code 10%. Parsed footers were cached after these runs,
and that change was not measured.

## Retries in cold rounds

**Problem.** Cold peak rounds of `bench.capped_caches` had 2 to 385 retries without an injected fault. We found the causes and
built a fix for the largest. It slowed capped workers, so **the source is unchanged and that defect remains.**

Setup: commit `e977868`, seed 6301, 2 workers of 8 threads. The servers had 8 cores to themselves. The clients shared the
other 24 with other jobs, at a load average of up to 100, and throughput was about 60% of an idle machine's. In the later runs the
coordinator also logged each probe's latency and each task's error. No query failed, and all sampled answers were right.

| `cause` | Retries in a cold round | When | Reason |
|---|---|---|---|
| `WORKER_STALLED` | 119 to 354, in 7 of 20 rounds | In bursts at the start | A probe takes up to 1.5 s, and every task of a healthy worker is hedged. A defect. |
| `UNAVAILABLE` | Most often 2, at most 95 | The first calls | The benchmark restarts the workers under a running coordinator, which omits the block checksums that it sent before. The worker refuses the call before it does any work. Intended. |
| `STRAGGLER` | Usually 0, at most 11 | After 3 to 10 s | The worker finished no task for over a second. Intended, and rate-limited. |

**Wrong guesses.** We expected hedges of tasks that wait for the object store; those are at most the last row. No retry came from
memory, an object store error or a lost connection. We also expected the retries to explain the short p99 with the ramp-up, but
the one round without any retry had 10.7 s. The first 150 queries wait for 2 to 3 GB to be downloaded and transcoded.

**Cost.** Uncapped rounds of 2,000 requests read 2.9, 3.1 and 3.1 GB with a burst of hedges, and 2.7 GB twice without one. Worker CPU
time (80 to 85 ms per query against 79 and 88) and that p99 (7.9 to 9.0 s against 6.4 and 10.7) showed no difference.

### Why probes are late

We sampled the state and `wchan` of the workers' threads about ten times a second. For the first seconds, many are
blocked on the kernel's `mmap_lock`, half of them in `mprotect`. They include gRPC's handler and event threads, which a probe needs.
glibc calls `mprotect` for each extension of a malloc arena, and a new worker extends all of them at once.

A worker also has about 250 arenas, not the 32 that `ConfigureMalloc` requests. glibc fixes its limit once more than 8 exist, and
the worker has started dozens of threads before that call. The limit in [worker-memory.md](worker-memory.md) thus has no effect today.

| Set through `GLIBC_TUNABLES`; alternating cold rounds of 200 or 400 requests | Rounds | Blocked thread-seconds | Slowest probe, ms | Rounds with `WORKER_STALLED` |
|---|---|---|---|---|
| Nothing | 7 | 37 to 50 | 489 to 803 (4 rounds) | 2 |
| A 4 GB cache of thread stacks, because parallel reads start threads | 3 | 44 to 54 | Not measured | 0 |
| 32 arenas | 4 | 24 to 29 | 6 to 645 | 1 |
| `top_pad` of 64 MiB, which makes a new arena wholly writable | 3 | 3 to 10 | Not measured | 0 |
| `top_pad` and the stack cache | 3 | 2 to 4 | Not measured | 0 |
| `top_pad` and 32 arenas | 4 | 4 to 7 | 31 to 151 | 0 |

A permanent `top_pad` is unsafe, because each arena could then keep 64 MiB of free memory resident.

### The rejected fix

Before starting any other thread, the worker set the limit of 4 arenas per thread, created them all with a `top_pad` of 64 MiB,
and restored the default. Old and new alternated. Uncapped rounds had 2,000 new requests each; capped rounds repeated the same 1,000.

| Caches | Measure | Old | New |
|---|---|---|---|
| Uncapped, cold | `WORKER_STALLED` retries | 335, 119, 0 | 0, 0, 0 |
| | Slowest probe, ms | 1,530, 403, 241 | 100, 10, 76 |
| | Blocked thread-seconds | 54, 34, 41 | 3, 5, 3 |
| | Queries per second | 67, 71, 75 | 68, 84, 74 |
| | Short p99 with the ramp-up, s | 9.0, 8.0, 6.4 | 7.5, 4.4, 8.5 |
| Uncapped, warm | Queries per second | 118, 114, 114 | 123, 108, 125 |
| | Peak resident memory, GiB | 5.9, 5.8, 5.4 | 5.3, 5.1, 5.1 |
| Capped, cold | `WORKER_STALLED` retries | 0, 0, 0 | 0, 0, 0 |
| | Slowest probe, ms | 897, 975, 421 | 40, 284, 405 |
| | Queries per second | 52, 51, 40 | 54, 48, 46 |
| Capped, warm | Queries per second | **84, 89, 69** | **66, 67, 64** |
| | Worker CPU per query, ms | 74, 70, 86 | 91, 92, 94 |
| | Short p99, s | 1.6, 1.5, 1.5 | 2.1, 1.5, 2.1 |
| | Peak resident memory, GiB | 3.7, 3.7, 3.8 | 3.0, 2.9, 2.9 |

Two earlier capped pairs with 2,000 new requests agreed: 81 and 78 warm queries a second against 70 and 62. We blamed the order of the
variants and their different requests, and the repeated requests disproved that. A fifth of the throughput of capped workers is
worth more than a burst of hedges after a restart.

The cause of the loss was not profiled. We suspect the smaller number of arenas, so making the limit effective needs a capped run
even by itself. Not tried: creating the arenas in advance without lowering their number, and a longer probe timeout for a new worker.
