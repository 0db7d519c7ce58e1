# Decoding and indexing large inputs on workers

## Problem

q08 uploads 4.6 to 6.1 million rows with the key (route, date) and cost a quarter of the traffic's CPU. Indexing was so
expensive that the planner avoided it: one task probed a DuckDB hash table of the filtered scan with the whole upload.
That plan reused nothing, so a repeat still cost over 500 ms. Inputs were decoded outside the CPU scheduler, and every
queued call held its decoded inputs.

All figures are from a virtual machine with a load average of 60 to 110 on 32 cores. Equal runs differed by up to 50%.

## Result

q08 on 100 million rows and two workers. Each cell has the medians of three alternating runs, in milliseconds.

| | Workers' CPU, before | After | Latency, before | After |
|---|---|---|---|---|
| New upload | 967, 820, 921 | 540, 567, 610 | 2,529, 1,552, 2,103 | 724, 1,194, 1,871 |
| Cached upload | 580, 536, 517 | 40, 45, 44 | 645, 545, 577 | 39, 51, 63 |

## Each change

One thread, without a cluster, building the indexes that a join and its key filter need. Medians, in milliseconds.

| Change | Input | Before | After | Index MB, before | After |
|---|---|---|---|---|---|
| Decode byte planes straight into vectors; DuckDB's bit packer | q08, decoding | 94 | 79 | | |
| A composite key's digits are key ids, and address a row table | q08, indexing | 95 | 54 | 92 | 22 |
| The same digits, instead of sort keys | 5 million (string, integer) | 4,388 | 560 | 231 | 87 |
| Index a column's strings in place, presized, with prefetching | 5 million strings | 3,296 | 565 | 242 | 144 |
| Vectorized sort, and the strings' hash index instead of Abseil's map | 5 million 63-bit integers | 2,856 | 1,522 | 236 | 174 |
| Sort (key, row) pairs instead of five passes of random accesses | The same | 1,522 | 1,098 | 174 | 174 |
| | q09's 2 million claims | 270 | 92 | 57 | 57 |

A route takes 1 million values but only 50,000 key ids, so q08's key space shrinks twentyfold and becomes dense. A new
50,000-key plan was never a problem for workers: 0.6 ms before and 0.5 ms after. Its cost was [bytes](batch-format.md).

With these costs the planner broadcasts q08, which is the whole gain for a cached upload. It assumes 15 ns per row and
worker for integer keys and 60 ns for others. The loaded machine measured 25 (q08), 52 (claims) and over 200 (sparse
integers and strings), so it errs toward broadcasting, whose index a later query can reuse.

## Roofline

Per worker, q08 needs about 5 ms of SHA-256, 20 ms to decompress 21 million values (measured), and an estimated 30 ms to
write 53 MB of columns and index: 55 ms. In a cluster it takes about 200 ms. The rest is page faults on new memory, bit
packing each column twice because its range is known only at the end, and the row table's TLB misses.

Not built: column ranges in the upload's description, which would remove one packing; and a globally sorted upload of
which a worker decodes only the batches within its row groups' key ranges. Only the second stops the total from growing
with the worker count.

## Memory

The first task that scans now decodes an input, and yields for every vector. Only running tasks hold it. A worker with
one thread and a 3 GiB limit ran 16 different q08 uploads at once in 3.8 and 4.6 s, with a peak of 1.26 GiB. Meanwhile q01
took a median of 124 and 130 ms and at most 277 ms, against 47 ms alone.

## What failed

- **`MADV_HUGEPAGE` on every allocation of 4 MiB.** Clearing new huge pages took 30% of the workers' CPU, and q08 rose
  from 665 to 922 ms. The likely cause is that the hypervisor takes free huge pages back. Indexes on the column cache's
  huge-page pool were up to a fifth faster in isolation, which is within the noise.
- **Keeping every decoded input until the budget is full.** Each new upload then touches new memory: 34% of the workers'
  samples cleared pages. Keeping only the last three large inputs that were decoded once brought that to 9%. An input
  that is needed again is decoded a second time and then stays.

## Second round: reusing pages, and yielding

In a cluster, the kernel took 38% of the workers' samples for q08, mostly to clear pages. The indexes were on 4 KiB pages that
malloc unmapped after each use. The huge-page pool compared its *mapped* bytes with its limit, so once it had shrunk, it released
every extent that was freed. It now counts resident and released extents apart, and holds the indexes too.

With a new upload for each run, q08's task CPU time on two workers fell from 679 (647 to 836) and 581 (495 to 687) to 319 (251 to
458) ms. A later pair on a quieter machine gave 384 (298 to 492) and 308 (220 to 596) ms, so the gain is between a fifth and a
half.

Larger indexes exceed the retained memory, and I repeated the failure above: clearing new huge pages was 30% of the profile for
5 million strings. Cells are the CPU seconds of the client and four workers for an inner join, as medians of five runs.

| Integer keys | Before | All arrays pooled | Also retaining half of the used bytes | Only arrays up to 32 MiB pooled (chosen) |
|---|---|---|---|---|
| 5 million | 3.6 | 5.3 | 5.2 | 4.0 |
| 20 million | 10.9 | 13.7 | 14.0 | 12.5 |

The remaining 14% is unexplained. The scalar partitioning below is the likely cause.

The sort, the second bit packing, array fills and the growth of a string heap had no yield point. The sort now partitions
without branches, yielding every 32,768 values, down to pieces of 2 MiB for the vectorized sort. For 5 million keys, the
longest CPU time between two yields is 6 to 7 ms for integers (18 ms once in six builds) and 23 to 36 ms for strings, where
freeing the old heap is the probable cause.

## Third round: smaller slots and fewer passes

Is the broadcast the wrong plan for strings? Cells are the workers' CPU seconds for an inner join with 12 million rows on four
workers, as medians of three runs (one for the cached upload) at a load average above 200.

| String keys | 500,000 | 1 million | 2 million | 3 million |
|---|---|---|---|---|
| Shuffle | 1.2 | 2.9 | 3.6 | 4.8 |
| Broadcast, new upload | 1.8 | 2.2 | 4.5 | 6.0 |
| Broadcast, cached upload | 0.4 | 0.7 | 1.1 | 1.4 |

The broadcast repays its excess with the first repeat, so the plan stayed and the build was changed. Cells are the CPU
milliseconds of building one index outside a cluster: the medians of separate runs, with both versions running at once.

| Change | Keys | Before | After |
|---|---|---|---|
| Distribute to 1,024 buckets before sorting, instead of partitioning around pivots | 5 million integers | 291, 326, 374 | 246, 286, 383 |
| Also clear, set and rank the bitmap in one pass | The same | | 210, 225, 229 |
| Buckets, and hash slots of 4 bytes instead of 8 | 3 million 63-bit integers | 572, 729, 745 | 352, 420, 456 |
| Those slots | 3 million strings | 360, 380, 416 | 285, 298, 321 |
| Also prefetch the fingerprint bitmap | The same | | 249, 251, 283 |

In a cluster the gain is within the noise, because the index is only a part of a worker's cost beside decoding and probing. With 3
million keys, workers took 2.36 and 2.20 s before and 2.18 and 2.39 s after for integers, and 6.34 and 5.82 against 5.75 and
5.86 s for strings. The total still grows with the worker count.

Tried and removed:

- Growing a string heap by up to 8 times from the upload's row count, and comparing a string with its predecessor in the vector
  instead of the heap. Neither changed decoding measurably.
- Inserting strings in one pass with a rolling prefetch: 321 to 351 ms against 249 to 283. Each duplicate then misses the cache
  in its comparison.
