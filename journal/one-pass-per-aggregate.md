# One pass per aggregate, and smaller distinct sets

## Problem

No view answers q02, q06 or q08, and they take [39% of the main job's CPU time](time-at-0a57eda3.md). On ten workers they cost 3 to 80 times what
[their kernels](summaries-and-constants-in-run-kernels.md) explain.

## Method

One worker with one thread held six days of the slice 1/256 without late rows: 56 million rows in 57 row groups, of which a plan matched 2.98 million.
Times are the whole worker process's CPU time, and profiles are from `perf`. The shared machine had a load average of 20 to 60, and no run was on an idle one.

## Where the time went

| Query | Milliseconds | Cause |
|---|---|---|
| A count with the same join | 3 | The fixed cost of two tasks |
| q08, the same upload again | 6 | The scan takes about 3. |
| q08 with another date, as in the benchmark | 143 to 214 | Decoding and indexing 4.6 million uploaded rows, with a quarter in page faults. Nearly all of its 1.7 s on ten workers. It was left to partitioned uploads, which divide it by the worker count. |
| q02, columns in memory | 13 | Kernels a third, calls per chunk, group and aggregate a tenth, the rest fixed and per row group |
| q02, all four columns on disk | 33 | About 4,800 direct reads. Checksums and the copy of pages take 5% each, and the rest is spread over the kernel. |
| q06 | 33 | About half wrote, copied and merged 72 sparse sets: 2.5 MB per task. Setting their bits took another 15%. |

## Results

Medians of 30 queries in three alternating runs, in milliseconds.

| Query | Before | After |
|---|---|---|
| q02 | 13.1, 11.7, 13.3 | 10.1, 11.4, 11.2 |
| q06 | 32.6, 35.5, 34.5 | 23.8, 25.1, 25.9 |
| q08, the same upload | 6.3, 5.2, 5.9 | 5.7, 5.8, 6.3 |
| q01 | 6.4, 6.0, 6.2 | 7.1, 6.1, 7.5 |
| The count | 3.1, 2.8, 3.2 | 3.1, 3.2, 3.5 |

q01's minima were 5.1 to 5.6 before and 5.0 to 5.8 after. In `python -m bench.dense.kernels`, q02 takes 1.8 to 2.2 ns per matching row, q06 4.1 to 5.0 and q08 0.65 to 0.85.
**The requirements of 1.3, 3 and 0.6 are not shown.** At the same load, programs written for each query alone took 1.1, 2.6 and 0.5, which is 1.2 to 2 times their idle times.

| Change | Its own gain |
|---|---|
| One pass per aggregate for all masks, with the conversion to DOUBLE inside it, and bytes for codes of up to 8 bits | All of q02's. Together they went from 44% to 36% of its profile; they were not timed apart. |
| A set's bitmap travels without its zero bytes | Encoding sets went from 13% to under 3% of q06's profile. |
| `shared_bitmaps` | q06 from 61 to 40 ms in the kernel benchmark |
| Summaries read codes instead of 64-bit values; made after the tables above | q06 from 40 and 35 ms to 36 and 30 there, or 3.5 to 4.1 ns per row. The older side of those two runs had chunks of 2,048 rows. |

## Options

| Option | Verdict |
|---|---|
| One loop for all aggregates | Not built. Without compiling at run time it needs a template per combination. One pass per aggregate leaves the same additions. |
| Compressing each group's codes, and then converting them once | Not built. A compress and a store per group cost as much as the two masked additions that they replace. |
| Chunks of 2,048 rows instead of 1,024 | Two runs side by side: q02 6% and 11% faster, q01 11% and 21% slower, the others mixed. Not kept. |
| Numbering a dimension's keys by its grouped column, so that each group's bitmap is short | Not built. Every worker must agree on the numbers, which takes a sort of the dimension per query. |
| A shared bitmap that only filters duplicates before each group's own | Not built. The new values are exactly those that miss the cache. |
| **Groups share a bitmap, and a mask of the dimension's codes divides it at the end** | Chosen |

## What stands in the way

- q02's rounded products and masked additions take 0.55 ns per row, at the throughput of the vector units. Unpacking takes 0.35, and calls per chunk 0.4.
- From disk, a run costs a read per column, and a mean run has 2,500 rows. q02 is three times as expensive there, so its 4.4 bytes per row must stay in memory.
- q06 makes three scattered accesses per row: the industry, the bit and the counter. The program for it alone shares one word between the first two.
