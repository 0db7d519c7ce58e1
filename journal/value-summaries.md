# count(DISTINCT) and median without shuffling rows

## Problem

q06 shuffled every joined row and hashed it up to three times. It was the most expensive short query, so it set the
short-query p99, and its cost grew with the table at about 200 ns per matching row.

## Options

| Option | Assessment |
|---|---|
| Pre-aggregate by groups and arguments, with grouping sets | An estimated 45% of the rows are distinct within a task, and each still passes two hash tables. Not built. |
| Sketches | Not exact. |
| One exact set or histogram per group and task, as a `BIGINT[]` (chosen) | Needs no new wire format, and merges associatively, so relays can merge it. |

Dense aggregation hands each group's values over as one list. A set deduplicates in bulk through a temporary bitmap, and a
histogram counts small values in an array.

## Result

Task CPU milliseconds, median and range of 9 runs on an oversubscribed machine. *Long runs* is described in
[scan-roofline.md](scan-roofline.md).

| | 100 million rows | Long runs |
|---|---|---|
| Shuffling rows, two runs | 81 (77 to 90), 97 (82 to 104) | 183 (131 to 209), 165 (116 to 209) |
| Summaries | 40 (34 to 46) | 61 (49 to 77) |
| With the array for small values, and other changes to input decoding | 24 (21 to 28) | 43 (39 to 48) |

The array took the histogram from 8.7% to 2.3% of the second profile.

## Memory in the first version

A summary cannot spill, and the plans that it replaces could. Three rules bound it:

- Statistics must bound the argument's distinct values, which bounds one group.
- The partial aggregate emits its groups whenever its table is full.
- Partitions are coalesced by bytes as well as rows. By rows alone, all summaries would reach one task.

The number of partitions still follows an estimate. If it is too low by orders of magnitude and there are many large
groups, the query fails with `LIMIT_EXCEEDED`. Requiring few estimated groups instead would have excluded q06: statistics
say nothing about a string column, so its 72 groups are estimated at millions.

That choice has a price. Five aggregates of 4 million rows, grouped by a string, took 13.2 s of CPU time with summaries
against 3.0 s with rows for 189,000 groups, and 24.1 against 9.3 s for a million groups (one run each). A distinct count
in the segment statistics would let the planner avoid these cases.

## Many groups

Two distinct counts, two medians and a sum of 4 million rows, grouped by a string. Cells are task CPU seconds: medians of one to three
runs at a load average of 100 to 200, where cache misses are unusually slow. Every answer equaled plain DuckDB's.

| | 50 groups | 200,000 groups | 1 million groups |
|---|---|---|---|
| Plain DuckDB, range over all runs | 1.3 to 2.3 | 13 to 22 | 17 to 25 |
| Shuffling rows | 3.0 | 7.1, 5.9 | 12.1, 9.5 |
| First summaries | 2.2 | 26.1 | 32.5 |
| Inline states, lists for small histograms, and a reused bitmap | 2.9 | 14.0 | 14.7 |
| Also prefetching states and their buffers | 2.2 | 9.7 | 7.9 |

The first states took two or more allocations each, and cleared up to 512 bytes of bitmap per value. With 20 values per group,
summaries still lose to rows by 1.4 to 1.7 times, because each buffer outgrows its inline space and misses the cache.

## Spilling

| Option | Assessment |
|---|---|
| Pass new groups to DuckDB's operator, as [other aggregates](hash-aggregate.md) do | The groups that remain keep growing, and DuckDB cannot spill our states. |
| Buffer the input in a `ColumnDataCollection` | It pins chunks of 2,048 rows, and one row can hold 16 MB. |
| Fail at the limit, and repeat the task with partitioned input (chosen) | It costs nothing while the summaries fit, and tasks already repeat once with DuckDB's out-of-core operators. |

Partitions are encoded batches in DuckDB's buffer pool. One that does not fit is divided by four more hash bits.

I first refused summaries for grouping sets, which the group table did not support. A `ROLLUP` with a distinct count over
12 million rows then took 4.9 s of task time, against 0.9 s now that each row is repeated per set with the set's index as a key.

## Many groups, again

The same query on 200,000 groups. Cells are the workers' CPU seconds: medians of three, in two alternating runs at a load average
of 150 to 370. The two rows ran at different times.

| Change | Before | After |
|---|---|---|
| Prefetch both cache lines of a state and the bytes of a string key; quadruple small buffers | 11.2, 11.6 | 9.0, 9.4 |
| Prefetch 64 rows at a time instead of 2,048 | 9.8, 11.5 | 8.4, 10.6 |

Shuffling rows, forced by writing one median as `quantile_cont`, took 7.4 s just after the first row's runs. The loss therefore fell from
1.5 times to 1.25 with the first change, and the second takes off another tenth. With 50 groups nothing changed measurably (1.7 and 1.4 s
against 1.6 and 1.7 s). The first change left the misses on the states although all were prefetched; the probable cause is that a
vector's pages exceed the TLB.
