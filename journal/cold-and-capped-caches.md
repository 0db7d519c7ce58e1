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
