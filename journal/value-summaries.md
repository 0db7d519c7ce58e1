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

## Memory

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
