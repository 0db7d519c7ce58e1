# Cold and capped worker caches

All figures: 100 million shipments, 2 workers of 2 threads, on a 32-core virtual machine with a load average of 50 to 200
from other jobs. Bytes are reliable; latencies from different runs are barely comparable.

## Capped caches

With memory and disk each capped at a quarter of the Parquet size, both together hold 1.65 GB. We estimate the traffic's
columns at 1.69 GB, so every duplicate or needless eviction becomes a download.

`python -m bench.capped_caches --worker-threads 2 --session-count 48 --request-count 600 --round-count 1`, with 150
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
