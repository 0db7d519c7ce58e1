# Reading the disk cache by page

## Problem

With 23 GB of data and 4 GiB of memory per core, a miss in memory loaded a whole column chunk to use 3.6% of it. 215 queries
read 295 GB. The goal was at most 3 times, and ideally 1.5 times, the encoded bytes of the values needed.

Unless a section says otherwise, figures are from a virtual machine with 32 vCPUs and a load average of 50 to 120. Bytes are
repeatable there; CPU times vary by about 30%.

## How to read

[Direct reads](direct-reads.md) have since replaced this choice.

`bench/experiments/page_reads.cpp` reads batches of 16 random ranges from ext4 on a virtio disk. Medians of 3 runs, as
microseconds of CPU / wall time per range:

| Method | 4 KiB | 32 KiB | 256 KiB |
|---|---|---|---|
| `pread`, one at a time | 35 / 76 | 52 / 98 | 143 / 284 |
| `O_DIRECT`, one at a time | 31 / 61 | 35 / 70 | 48 / 159 |
| `O_DIRECT` with `io_submit` | 5.9 / 14 | 6.9 / 20 | 20 / 84 |
| `mmap` with `MADV_WILLNEED` | 14 / 20 | 23 / 28 | 126 / 140 |
| **`POSIX_FADV_WILLNEED` for all, then `pread`** | 8.8 / 12 | 20 / 30 | 95 / 97 |
| In the page cache, `pread` | 1.6 | 7.6 | 39 |
| In the page cache, a new `mmap` | 5.8 | 8.8 | 43 |

A wait costs about 30 us of CPU, so batching matters more than the interface. `io_submit` takes the least CPU, by 1.5 to 5 times.
We chose buffered reads anyway. The memory cache gets 30% of the machine, and the kernel's page cache can use whatever tasks
leave free of the rest, without risk to the memory limit. It also needs no frame table or page pinning, and works on tmpfs.
Typical ranges are 4 to 12 KiB, where the gap is smallest. Direct reads with our own page frames were not built beyond
the experiment, and io_uring was not measured: containers often disable it. A mapping would raise SIGBUS for a truncated file,
and could not verify a page that the kernel has evicted and read again.

A task first tries `RWF_NOWAIT` on its own thread. What is absent goes to the queue of disk reads, by query priority, and the
task gives up its CPU slot. The devices that we saw read ahead 8 MiB, so files are opened with `POSIX_FADV_RANDOM`.

## Keeping the kernels unchanged

A task copies pages to their offsets in a private, uncleared buffer of the image's size, so a packed array is still one address
range. Every accessor of the column loads what it needs; read-ahead is only a hint, so a wrong one costs bytes and never
an answer. Tests fill the buffer with a pattern. Clearing it would write 2.6 MB to use 0.1 MB.

Whole columns still live in the memory cache, because most pages of a column are about equally hot. A scan counts as the share of
the column's pages that it needed. That share is estimated from 16 gaps between neighboring rows per batch, also for columns in
memory; otherwise a string column of which a top-n reads 100 values would never leave.

## Results

`bench/scan/run_paged.sh --from-disk`: 14.3 million rows, of which 397,015 in 241 runs match. No values are in memory.
"Whole" is computed from the widths of the columns that hold the needed values, without the key and the time.

| Query | Needed MB | Read MB | Ratio | Whole MB |
|---|---|---|---|---|
| q01 | 2.03 | 3.78 | 1.9 | 74 |
| q02 | 1.74 | 4.41 | 2.5 | 63 |
| q03 | 0.99 | 4.36 | 4.4 | over 400 |
| q04 | 0.17 | 7.43 | 43 | over 400 |
| q06 | 1.29 | 2.93 | 2.3 | 47 |
| q07 | 0.99 | 1.89 | 1.9 | 36 |
| q10 | 52.0 | 52.0 | 1.0 | 52 |

Weighted by traffic, the ratio is 2.4 for the short queries without q04, and 3.0 with it. The goal of 1.5 is missed: a mean run has
1,650 rows, which is 4.3 KB at 21 bits, and it touches one page more than it fills. q04 reads a page for each value. Longer runs
(partitions of a month) or sectors of 512 bytes with direct reads would lower the ratio.

From disk, q01 takes about 30 ns of CPU per matching row, or 25 us per range, against a floor of 0.5 ns in memory. Most is in the kernel:
submitting each range, allocating pages and switching threads. So memory for the narrow columns still decides throughput.

| Change | Its own gain |
|---|---|
| Zone maps, with exact sub-runs where most zones are decided | The last hour of a day: 58 to 20 MB, 46 to 21 ms. None for filters on whole days, which statistics decide. |
| A top-n holds its rows until the row group ends | q03: 41-44 to 15-19 ms, 5.2 to 4.4 MB |
| Pages of sorted codes and of equal-length offsets are computed, not read | A filter on the cluster key in the unit test: 193 KB to under 117 KB |

### In a cluster

`python -m bench.dense.run --slice 16000 --session-count 40 --warm-up-count 200 --request-count 300 --duration 0` has 21.9 million rows
on two workers, whose memory caches of 64 MiB are to scale. It empties the page cache before each query. One run, with all answers correct,
in mean MB per query:

| Queries | Needed | Read | Ratio | Read before the fix under "Wrong guesses" |
|---|---|---|---|---|
| q01 | 1.61 | 2.43 | 1.5 | 10.5 |
| q02 | 4.66 | 5.93 | 1.3 | 21.8 |
| q03 | 0.47 | 2.77 | 5.9 | 3.6 |
| q04 | 0.11 | 4.04 | 37 | 4.8 |
| q09 | 10.1 | 10.5 | 1.0 | 89.1 |
| Short, without q04 | 1.92 | 3.00 | 1.6 | 10.6 |
| All | 2.57 | 3.72 | 1.4 | 11.5 |

These ratios are lower than those above only because some columns are in memory. The gain in queries per second was not measured
for this change by itself.

### In memory

The queries of `bench/scan/run.sh route_id`, old and new at the same time, three runs of 101 repeats, in CPU ms. The new build also
has the operator changes of the same day.

| Query | Old | New |
|---|---|---|
| q01 | 3.8 to 4.1 | 3.6 to 4.5 |
| q02 | 5.2 to 6.4 | 5.0 to 6.0 |
| q05 | 14.1 to 17.7 | 14.0 to 16.5 |
| `string_key` | 10.9 to 12.9 | 11.5 to 12.4 |
| q01's first run, which transcodes | 518 to 644 | 623 to 715 |

Warm scans are equal within the noise. Transcoding was about 10% slower, probably for the zone maps.

## Wrong guesses

- On the dense slice, q01 still read 6.5 times what it needed. We suspected that columns moved in and out of memory; a trace of system calls showed
  1% of the bytes there. The slice's keys are multiples of a step, so the run index had 125 entries for 50,000 keys in its range, and the
  filter judged lookups too costly and tested every row. Every row was then a candidate, and read-ahead fetched the rest of each column. The filter now looks up
  the index's entries among the keys, and read-ahead grows gradually.
- Sequential read-ahead took a loaded section for the start of a sequence in the next one.
- Prefetching stopped at three quarters of the disk cache. The inputs of compactions fill it in the end, so it now also displaces unused files.

## Not done

- A miss on disk still downloads and transcodes the whole column chunk.
- Tasks of a top-n do not share their threshold, so each reads its own first 100 rows.
