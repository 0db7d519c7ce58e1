# Parallel downloads, and sorts by packed keys

## Problem

Storing a large result took 5 to 8 times as long as plain DuckDB reading the same rows from Parquet. The download was a serial source, so one thread
received, decoded and stored in turn. Storing was the largest part, and decoding about a fifth.

## Options

| Option | Verdict |
|---|---|
| Decode ahead on other threads | Not built. It leaves the storing serial. |
| A parallel source for every statement | Not built. It changes the collector, the buffering and the `LIMIT` of every small query. Fetching into NumPy, which converts serially, took only 1.2 to 1.4 times plain DuckDB's time. |
| **A parallel source with batch indexes below `CREATE TABLE AS`, `INSERT` and `COPY`** | Chosen. It excludes uploads, whose opaque ids and local strategies are not thread-safe. |

A worker's `ORDER BY` now uses the sort of the memory window, which packs the keys and a row number into 64 bits. String keys stay with DuckDB.

## Results

10 million playbacks of the varied benchmark, two workers of two threads, a client of four, and a load average of 45 to 55. Ours and plain DuckDB alternated.

| `CREATE TEMP TABLE AS` | Before, s | After, s | Plain DuckDB, s |
|---|---|---|---|
| 19 columns | 9.0, 9.4, 13.9 | 3.8, 4.1 | 1.8 to 2.0 |
| 4 columns | 1.5 to 1.9 | 1.2, 1.3 | 0.35 to 0.65 before; 0.8 and 0.9 after |
| 4 columns, sorted by two: the workers' CPU time | 4.4 to 4.7 | 3.7 to 4.1 | 3.1 to 3.5 in all |

**Twice plain DuckDB's time is not quite reached**, at 2.1 to 2.2 times. The workers need a second to encode the rows, and send a task's output only when it is complete.

In the sorted query, assigning rows to ranges takes a quarter of the workers' time and gathering the sorted columns a sixth. Huge pages for those columns gained
5%, which is within the noise, and were not kept.

## Beside DuckDB 2.0.1

One run of `bench.single_query` each, on 4 cores of a machine with a load average of 50 to 115, so only CPU times are given. Every answer was right.

| Workload | Peer / ours, geometric mean | Lowest among the queries over 100 ms |
|---|---|---|
| Varied, tuning half, 10 million playbacks, before the radix join | 1.17; weighted 1.63 | t66 0.25, t35 0.68 and t69 0.78, which all shuffle, and t34 0.82, which splits strings |
| TPC-H at scale factor 1, all remote | 1.36 | q21 1.04 and q10 1.08 |

Neither led to a change. The other ratios below 1 are queries of 15 to 70 ms.
