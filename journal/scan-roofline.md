# The scan's roofline

## Problem

At 100 million rows, `perf` put half of q01's and q02's worker CPU time in two loops: gathering bit-packed values, and
looking up keys in the run index. Both wait for memory.

Figures are from a virtual machine (AMD EPYC, AVX-512, no performance counters) at a load average of 50 to 110 on 32
vCPUs. Query figures are the tasks' CPU milliseconds on 2 workers: the median and range of 9 runs with shifting dates.
Builds ran one after the other, not alternately, so differences below 20% are noise.

## The limit

One core streams a cache line in 5.3 to 6.9 ns from huge pages and in 12.5 ns from 4 KiB pages. The line counts are
estimated from run lengths and bit widths.

| Query | Candidate rows | Cache lines | At 6 ns a line | In the two loops, by `perf` | Whole tasks |
|---|---|---|---|---|---|
| q01 | 0.6 million | 0.4 million | 2.5 ms | 8 ms | 18.5 ms |
| q02 | 1.0 million | 1.1 million | 6.4 ms | 16 ms | 40 ms |

The loops remain 2.5 to 3 times above the streaming limit. Their lines are scattered, and a microbenchmark of nothing but
gathers gets no closer: 2.45 ns per value, against 6.8 time-stamp cycles per value inside the worker.

## Gathers

Nanoseconds per selected 21-bit value at 3.6% selectivity over 336 MB, medians of 5 or 9 alternating runs:

| Mean run length | 4.5 rows | 60 rows |
|---|---|---|
| Scalar loop, prefetching 128 rows ahead | 3.21 | 1.91 |
| Prefetching 16 distinct lines ahead | 3.85 | 1.19 |
| 48 lines ahead | 2.76 | 0.93 |
| 48 lines, including the second line of a value that straddles two (chosen) | 2.45 | 0.93 |
| 128 lines, likewise | 2.43 | 1.27 |
| All lines of the batch first | 3.86 | 1.10 |

In long runs, 128 rows are only 5 lines, which is why the old loop lost there. Sharing one vector load among nearby rows
gave 1.18 against 1.76 ns at 200 rows per run. Huge pages alone took the old loop from 4.88 to 3.75 ns at 3.5 rows per
run, and from 3.76 to 2.41 at 40.

To check the microbenchmark, a temporary build chose one of 12 variants at random for each call during q01, q02 and q07:

| Cycles per value | 24 lines | 48 | 96 | 256 |
|---|---|---|---|---|
| `prefetcht0` | 7.0 | 6.8 | 7.0 | 8.6 |
| `prefetcht1` | 9.5 | 9.3 | 9.7 | 10.7 |
| `prefetchnta` | 6.8 | 6.8 | 7.0 | 8.7 |

`prefetcht1` had won the microbenchmark (2.15 ns) and lost here by a third.

## One prefetch per line was a mistake

Gathers were still 10% of all server CPU time at peak, and 62% of their samples were on the gather instruction, waiting
for lines that had been prefetched 48 lines earlier. A new microbenchmark used the freight table's skewed run lengths
instead of uniform ones. Nanoseconds per value, medians of 61 alternating passes at a load average near 200:

| Run lengths of a table of | 100M rows, 8 bits | 100M rows, 21 bits | 2 billion rows, 21 bits | An upload's column, 10 bits |
|---|---|---|---|---|
| One prefetch per distinct line, 48 lines ahead | 5.40 | 8.00 | 2.22 | 1.25 |
| The same with scalar loads | 4.82 | 7.33 | 2.20 | 1.09 |
| The same, 96 lines ahead | 5.26 | 7.49 | 2.61 | 1.06 |
| No prefetch, scalar loads | 6.74 | 8.48 | 4.50 | 0.78 |
| **One prefetch per value, 256 values ahead** | 4.32 | 5.07 | 1.86 | 0.83 |

Over four such runs, the last variant saved 16 to 43% in the second column. Its distance in lines is about the same, so
the repetition itself helps. The likely cause is that the CPU drops prefetches under pressure; without performance
counters that is not proved. Touching each page first, a second prefetch nearer the load, and scalar loads instead of the
gather instruction made no further difference.

With the run lengths of 7.7 billion rows, one prefetch per value gains nothing (1.58 against 1.54 ns), but one per 8
values, 1,024 ahead, with a shared vector load takes 1.02. So each batch chooses between two kernels.

The run index now uses the first of them too, and compacts its runs with vector instructions. That was not measured by
itself. It reads 0.8 cache lines per key. An index of 10 bits per key instead of 21 would save an estimated 1.5% of the
traffic's CPU time, and nothing on large tables, so it was not built.

## Queries

*Long runs* is one month of 25 million rows on a quarter of the routes, which has the run lengths of a table of 2.4
billion rows. The second column adds huge pages, the new gather, prefetching in the run index and the constant month. The
third adds one state update per run and the [new hash table](hash-aggregate.md).

| Query | Before | Memory changes | Aggregation changes |
|---|---|---|---|
| q01 | 18.5 (16.7 to 21.2) | 18.3 (16.6 to 24.8) | 18.5 (16.4 to 22.9) |
| q02 | 47.7 (38.1 to 64.5) | 39.8 (34.9 to 45.6) | 40.0 (32.0 to 48.4) |
| q03 | 11.7 (9.6 to 13.9) | 10.0 (8.6 to 13.6) | 9.0 (7.5 to 12.0) |
| q04 | 13.1 (12.2 to 16.1) | 9.8 (6.1 to 14.9) | 9.5 (8.3 to 12.2) |
| q05 | 18.1 (15.7 to 22.9) | 18.5 (14.3 to 25.5) | 15.5 (12.4 to 18.3) |
| q07 | 125 (117 to 153) | 72 (63 to 87) | 84 (77 to 100) |
| q10 | 615 (568 to 644) | 597 (557 to 635) | 527 (481 to 612); 624 in a later run |
| q01, long runs | 19.8 (15.1 to 24.6) | 15.0 (12.7 to 20.7) | 11.2 (8.8 to 13.8) |
| q02, long runs | 29.4 (25.8 to 33.9) | 27.2 (22.6 to 38.3) | 25.4 (20.9 to 28.8) |
| q07, long runs | 24.9 (22.3 to 27.8) | 13.2 (10.4 to 17.8) | 12.9 (11.5 to 16.8) |

q07 gains because a row group within one month no longer reads its timestamps. With short runs, q01 shows no gain.

A point lookup on a string column compares each dictionary entry's fingerprint with the one key, instead of testing a
bitmap, which was 41% of its profile. On 100 million rows its tasks now take 89 ms (77 to 109); the workers took 324 before.

## Wrong guesses and options not built

- *q05 costs 120 ms because of its anti join.* It cost 18. The rest was the cache warmer transcoding second copies, which
  took q01 from 31 to 99 ms of process CPU time as well. Marking the upload's rows in place would remove at most the
  DuckDB join, an eighth of the profile, so it was not built.
- *Fusing the accumulator loops will pay.* For q10's count and sum over 6,500 skewed groups, per row: separate loops
  1.60 ns, states indexed by cell 1.38, one loop 1.18, adjacent states 1.43, one 128-bit add 1.48, and both packed in one
  word 0.81. I built the last. It took these loops from 29% to 23% of q10's profile, but the query measured 629 and 616 ms
  against 606 and 653, alternating, so I removed it.
- *`madvise` on what `malloc` returns will give huge pages.* A column of 0.4 to 3 MB rarely contains an aligned 2 MiB
  page, hence the allocator with its own regions.
- Statistics of Parquet row groups are not read. A cached column has exact bounds, so they would help only a cold scan.
