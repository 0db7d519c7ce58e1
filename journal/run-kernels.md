# Run kernels

## Problem

At 60 TB a daily partition has 270 to millions of consecutive rows per route. The scan still expanded each run into row numbers,
gathered the build side's columns for every row, and updated one state per row. `python -m bench.dense.kernels` has such runs,
with 8.67 million matching rows.

## Options

| Option | Verdict |
|---|---|
| A second executor for runs, with its own joins and predicates | Not built. It would repeat every step. |
| Mark columns of a batch as constant, and keep row numbers | Not built. Each filter would still compact the rows, and each later column would need a gather. |
| **Pass one row per chunk of 1,024 through the existing steps** | Chosen. A step only states whether it treats a run's rows alike. Local values are computed once per chunk by the existing code, and the aggregate reduces the chunk's codes under one bit mask per group. |

The chunk's row is its first one that passes the filters, so a local expression cannot fail for a run without rows. Arithmetic on scanned
values covers filtered rows too, so the columns' ranges must exclude an overflow beforehand. An integer factor moves out of a sum.
A `DOUBLE` factor does not, because that changes the rounding; q02's `rate_per_kg` is one when it comes from a CSV file.

## Results

Nanoseconds of CPU per matching row, with `--variants no_chunk --repeats 15`. The machine had about twice as many runnable threads as vCPUs.

| Query | Without | With | Floor |
|---|---|---|---|
| q01 | 1.88 | 0.43 | 0.5 |
| q02 | 6.24 | 2.11 | 1.4 |
| q07 | 1.39 | 0.36 | |
| q03, q04, q08 | 0.63, 0.68, 4.8 | The same | |

q02 misses its floor. Its profile is flat: unpacking, the division and product of doubles, five masks and five masked sums take a tenth each.
q08 joins on the day too, and q10 has 500 groups per run, so neither qualifies.

Three smaller changes were not timed by themselves. Long runs are filtered one at a time, so that their codes unpack as one range. A top-n
tests its threshold on codes. A large `count(DISTINCT)` set becomes a bitmap.

## Wrong guesses and defects

- The first measurement showed a gain of 17%. The benchmark's row groups spanned two days, so they were not sorted and had no run index.
- On a cluster the kernels did not start at first either. A slice's route ids have a common step, and for such a run index the key filter divided each of 50,000 keys,
  or tested every row.
- We expected the kernels to decide the cost. With them, a profile of q01 on the slice 1/2560 gave them less than a tenth of the worker's time. The rest was
  spent per row group, which has only 36,000 matching rows: cache lookups, eviction order and allocation.
- The differential test found an older defect. A `BIGINT` input with both extreme values is encoded as a dictionary, and its codes were taken for
  its bounds, so `f.v < b.x` scanned only `f.v <= 2`.
- That test had no mark join, and the view fuzzer found what it missed. A run of unmatched rows can hold NULL keys too, so `NOT IN` counted them.
