# The CPU time of a scan at 60 TB's density

## Problem

A short query cost 197 full-scale core-seconds on separate machines, against a requirement of 25 and a roofline of 8.8. Half of a
profile was in the kernel, so we blamed the reads.

`python -m bench.dense.run --slice 4000 --workers 1 --session-count 40` reproduced that on one machine, with 208. Its worker has 106 million
rows and 632 MiB of memory cache, half of what one has on the slice 1/64. But it gets all 1,000 small late runs instead of a fortieth, so the later
figures are after `splitplan compact`, with 245 segments. All are from a shared AMD EPYC virtual machine with 32 vCPUs, a virtio disk and a load
average of 25 to 70. Equal runs differ by about 20%.

## Result

Three alternating runs of 190 queries, one at a time, with an empty page cache. CPU time is the whole worker process's. The projection extends the line
through the slices 1/64000 and 1/4000.

| Query | CPU ms before | After | Full-scale core-seconds before | After | Roofline |
|---|---|---|---|---|---|
| q01 | 14.5 to 15.8 | 7.1 to 8.5 | 37 to 44 | 6 to 11 | 4.0 |
| q02 | 51 to 54 | 19 to 21 | 173 to 185 | 38 to 50 | 24.4 |
| q03 | 61 to 66 | 9.0 to 10.5 | 213 to 233 | 15 to 20 | 1.0 |
| q04 | 176 to 196 | 56 to 69 | 624 to 694 | 180 to 231 | 1.4 |
| q06 | 66 to 68 | 32 to 39 | 273 to 294 | 97 to 140 | 12.1 |
| q07 | 56 to 67 | 17 to 19 | 1,568 to 1,935 | 329 to 377 | 15.9 |
| Short except q04 | 36 to 38 | 12.5 to 14.5 | 131, 128, 123 | **23, 33, 27** | 8.8 |
| The same with fixed costs scaled too | | | 158, 155, 150 | **54, 62, 57** | |

The requirement is missed. Both slices have as many row groups, so the line omits the cost per row group, and the true figure lies between the last two rows.

With all ten queries, 150 in flight and the writer, one core completed 43 queries per second instead of 15, in one run of 45 s each. The short median fell from 6.1 to 1.1 s,
but the short p99 stayed at about 34 s. The disk then delivered 318 MB/s, so a slower one would be the limit.

## Each change

| Change | Its own gain in CPU time |
|---|---|
| One task per thread instead of one per estimated 25 ms | q01 13.0 to 6.5 ms, q02 39 to 20, q03 18 to 8.5, q06 48 to 30 |
| Direct reads, in batches over columns and row groups; scattered strings are copied, without a buffer of the heap's size | From disk (`run_paged.sh`): q01 11.4 to 5.2 ms, q02 15.5 to 7.6, q03 27 to 10.7, q04 33 to 15, q10 102 to 55 |
| A top-n revisits the row groups of its final rows, and skips zones | From disk: q03 10.7 to 5.5 ms, with the later changes |
| Cache keys of 16 bytes in flat tables, instead of strings and their SHA-256 | With 1,200 row groups: q01 23 to 21 ms, q02 81 to 74 |
| A gap between reads counts as up to 8 pages when columns are ranked, instead of 1 | None in the steady mix: q02 reads 0.9 MB. Before, a burst of full scans had left it reading 9.5 MB 120 queries later. That burst was not repeated. |
| Whole chunks are prefetched, and masks are divided on bytes | Unpacking from 14.8% to 11.7% of q02's profile, and masks from 6.9% to 5.3% |
| Each entry of a Parquet dictionary is encoded once per vector | A cold fill: about 27 to 22 s, one run each |
| Doubles are decoded, divided and scaled in one pass; codes unpack with one byte permutation; summaries are grouped in one pass | Each within the noise |

The division uses a reciprocal and two fused multiply-adds, which round exactly as a division of integers by a power of ten below 2^48 does.

## How to read

Microseconds of CPU time per range of one file, in one run:

| Range and batch size | `io_submit` | io_uring | `POSIX_FADV_WILLNEED`, `pread` |
|---|---|---|---|
| 4 KiB, 8 | 6.6 | 7.1 | 7.6 |
| 4 KiB, 128 | 2.3 | 2.4 | 5.4 |
| 32 KiB, 128 | 3.8 | 3.5 | 18 |
| 256 KiB, 128 | 3.9 | 3.9 | 88 |
| 512 bytes, 128 | 3.1 | 3.4 | 6.4 |

So a direct read costs per range and hardly per byte. io_uring gains nothing, and sectors of 512 bytes would save bytes but no CPU time. In a scan a range
costs about 9 us, with opening the file, checksums and waking threads. That is ten times the kernel of its 1,650 rows, so the narrow columns must still be in memory.

Reader threads submit the batches and wait. A context per task would save two thread switches, but a preempted task would hold its share of the disk's queue,
and `open` can block. Pages arrive in a compact buffer and are copied to their offsets when they are needed, because buffers of the images' size for
16 row groups would take 100 MB per task. Pages are requested ahead only for columns of which the task has needed a sixteenth of the candidates so far.

Direct reads cost about as much CPU time as the old hits in the page cache: q04 took 55 ms against 62, but q07 36 against 30. They also need the disk, which may be slow.
So a disk cache that is small enough for memory keeps buffered reads.

## Wrong guesses

- Reads were not the largest cost. With them fixed, the scan was 37% of q01's profile, and setting up its 13 tasks most of the rest. The estimate for a scan with this plan
  was 5 ns per row, and it takes 0.05.
- We suspected that paging had slowed scans in memory. On `bench/scan`, the freight queries equal `ad3ebeb` within the noise, q06 is faster, and no function of
  the pager reaches 1% of unclustered q02's profile. `many_groups` is 35% to 45% slower, because the dense aggregate hashes its cells before the partial aggregate does.
- A file that was still being written counted as cached. By the code, a second query could read its head, find it damaged and download the column again.

## Not done

- A query without rows still costs a worker 5 to 6 ms, in RPCs and DuckDB's set-up of two tasks. The whole requirement is 9.8 ms per worker on the slice 1/64.
- q04 reads a page per value, 30 times the bytes that it needs, and waits once per row group. Only a view or a row-wise copy would change the former.
- q06's profile is flat, and about half of it writes, sends and merges sets as lists. Sending them as bitmaps was not tried.
- A miss on disk still transcodes the whole column chunk. A cold fill takes 0.2 us per row of the table; zstd is the largest part, at 22%.
