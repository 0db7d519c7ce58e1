# Summaries, dimensions and constants in the run kernels

## Problem

No view helps q02, q06 and q08, and q06 is most of the short queries' p99. The [run kernels](run-kernels.md) refused q06 for its
summaries and its join on a second key, q08 for its join on the day, and q10 for its 500 groups per run.

## Method

`python -m bench.dense.kernels`: one task, 8.67 million matching rows, and 11.2 million rows for q10. The benchmark changed first, and both
versions ran with the change: a segment now has one day, as in a partitioned table, and q06 computes a scan task's summaries.
The shared machine had a load average of 50 to 200 on 32 vCPUs, so equal runs differ by 30%, and q06 by three times. No run was on an idle machine.

## Results

Nanoseconds of CPU time per matching row. Each range covers the medians of all runs; the versions ran side by side or within minutes.

| Query | Before | After | Required |
|---|---|---|---|
| q02 | 2.9 to 3.0 | 2.1 to 2.5 | 1.3 |
| q06 | 31 to 46 | 3.5 at a load of 60; 9 to 11 at a load over 110 | 3 |
| q08 | 6.1 to 7.8 | 0.56 | 0.6 |
| q10 | 3.2 to 4.6 | 1.9 to 2.6 | 1.5 |

Each change's own gain, in CPU milliseconds of one run at a load of about 110, with that change off and on:

| Change | Query | Off | On |
|---|---|---|---|
| `summary_arrays` | q06; a distinct count by a scanned column; a median by 500 carriers | 279; 182; 231 | 88; 27; 74 |
| `dimension_arrays` | A sum by region and industry | 56 | 28 |
| `row_group_constants` | q08 | 56 | 4.9 |
| `scatter_kernels` | q10 | 55 | 30 |
| `shared_groups` | q02; q01 | 26; 9.3 | 22; 8.6 |

On q06, the gains of `dimension_arrays` and `shared_groups` were below the noise of that run.

## Options

| Option | Verdict |
|---|---|
| Groups that last for a task, found by their key values | Not built. It needs a hash lookup per cell and row group, and a copy of the keys. It would also cover q10, which now outputs 6,500 groups per row group. |
| **Keep the cells while they depend on no scanned column** | Chosen. The first row of such a group is valid in any row group. |
| Choose a bitmap from estimates | Not built. Values go to lists until they number an eighth of the array's words, so no estimate can be wrong. |
| Let the join clear a chunk's unmatched rows | Not needed. The scan's key filter has done that, or statistics prove that all keys match. |
| Set every row's bit | 1.3 ns per row in a separate loop. Testing the bits with a gather and storing only the new ones took 1.0, and was chosen. A scalar test took 2.2. |
| Four copies of each packed word for 500 groups | 0.72 ns against 0.37 in a separate loop. Not used. |

A set's list has each value once, so two equal first elements can mark a bitmap without another type or column.

## Wrong guesses

- A constant date did not change q08 at all. A predicate on that date was tested through its scanned column, not its operand. After that, q08 took 12 ms,
  because a cast to a wider DECIMAL hid the codes from the comparison. Scaling the frame instead of the values gave 4.9 ms.
- Of 17 other queries, three seemed to lose about 25%: a group by the sort key, whose updates wait for each other; several aggregates without a join;
  and a semi join on an unsorted column. They now use single rows again, and differ by less than the noise.

## What stands in the way

| Query | Profile |
|---|---|
| q06 | Setting bits takes 41 to 47%. The 72 bitmaps have 1.8 MB, more than the L2 cache, so other processes' use of the L3 cache decides the time. The industry depends on the customer, so 12 bitmaps would suffice. |
| q02 | Flat: masked sums 23%, unpacking 15%, the products 8%, masks 12%, and the rest in calls per chunk, group and aggregate. One pass for all aggregates is not built. |
| q10 | The update takes 35%. Most of the rest is the output and merge of each row group's groups. |
