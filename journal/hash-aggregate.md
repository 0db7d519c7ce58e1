# GROUP BY with many groups

## Problem

When a row group has too many combinations for dense aggregation, DuckDB's hash aggregate sees every row, in the scan's
task and again after the shuffle. `bench/scan/queries/many_groups.sql` on 100 million rows spent 49% of its CPU time in
`FindOrCreateGroupsInternal`, `ReinsertTuples` and `TemplatedMatch`, none of which prefetches.

## Options

| Option | Assessment |
|---|---|
| Stop pre-aggregating when it removes few rows | An estimated 20%: it moves the work to the exchange. Not built. |
| A complete aggregate operator | Needs its own spilling and aggregate functions. Not built. |
| An in-memory table in front of DuckDB's operator (chosen) | The table keeps the groups that arrive before it is full, and DuckDB gets the rows of all others. The two sets are disjoint, so nothing is merged. States are DuckDB's, so every aggregate function works. |

## Result

Task CPU milliseconds, median and range of 9 runs on an oversubscribed machine: 1,913 (1,663 to 2,063) and 1,754 (1,606 to
2,207) in two runs before; 1,229 (1,105 to 1,567) with the table. Prefetching a group's row only if its hash matches gave
1,149 (959 to 1,264), which is within the noise.

I expected 15 ns per lookup and got about 40. The samples are on the prefetch instructions themselves, which suggests page
table walks; the table is on 4 KiB pages. But `MADV_HUGEPAGE` on its slots gained nothing: 1,253 and 1,246 ms against
1,237 and 1,369, alternating. Once the table is full, a row of another group pays for both tables; that was not measured.

## String keys lose

The table represents a string by its number in a dictionary, so a row makes two dependent lookups. On 3 million rows with
several hundred thousand unsorted strings, the task took 888 ms against 457 for DuckDB on its own storage. Putting strings
of up to 12 bytes into the key only reached DuckDB's time (460 against 445 ms, one run), and for longer ones the table was
a fifth of the profile on top of DuckDB's operator. String keys therefore first stayed with DuckDB, except in the partial step of
[value summaries](value-summaries.md), which needs the table to bound its memory.

## A bug

The first version kept pointers to the replaced operator's expressions. DuckDB destroys operators in order of creation, so
the table's destructor read freed memory. Unit tests and 900 fuzzed queries passed, and workers crashed under traffic. The
table now owns copies.

## Second design: adaptive tables

Both options that were first rejected are now built, and string keys use the table. Beside DuckDB 2.0.1, many-group queries took 1.5 to
4.8 times its CPU, because a partial aggregate that reduced nothing cost as much as the final one.

| Change | Gain by itself, on 10 million rows and a busy machine |
|---|---|
| A partial aggregate is bypassed while 7 of 8 rows add a group; every 16th chunk still tests the table | With unique keys, the partial step takes 40 to 50 ns per row, and the final one over 200. |
| Overflow goes to `PartitionedGroupTable` instead of DuckDB's operator | None measurable: 2,053 against 2,201 and 2,301 ms for unique keys, in single runs. I expected cache-sized tables to halve it; first touches of new memory dominate. It stays because it spills any state and removed an adapter. |
| A cache from short strings to dictionary numbers | None: with 60,000 strings it missed the CPU cache as the dictionary did. Removed. |
| Strings of up to 12 bytes in the key | Three string keys: 3,923 to 3,953 ms before, 3,187 to 3,566 after. `ROLLUP`: 2,626 to 2,823, then 2,013 to 2,283. |
| A rank filter before a top-n per group, in every task and after the shuffle | 5 times less CPU with few groups; little with many, where its heaps miss the cache. |
| One grouping set for each `DISTINCT` argument | It spreads the work, for 40% more CPU. |

Worker CPU milliseconds of `varied-operators`, three alternating runs at a load average above 100. The last column is from two separate runs.

| Query | Before | After | DuckDB 2.0.1 |
|---|---|---|---|
| Three string keys, 4.9 million groups | 3,529 to 3,891 | 2,624 to 3,203 | 1,755 to 1,837 |
| Unique strings | 838 to 996 | 803 to 902 | 607 to 789 |
| Two integer keys, 1.3 million groups | 799 to 883 | 752 to 857 | 716 to 737 |
| Unique integers | 3,396 to 3,772 | 2,223 to 2,301 | 1,030 to 1,739 |
| `ROLLUP` of two strings | 2,549 to 2,708 | 1,690 to 1,893 | 1,052 to 1,641 |
| Top 3 per country | 4,083 to 4,337 | 635 to 804 | 3,418 to 3,440 |
| Latest row of 550,000 keys | 3,327 to 3,587 | 2,681 to 3,132 | 3,303 to 3,493 |
| Top 5 per title | 2,729 to 2,855 | 2,421 to 2,673 | 3,103 to 3,558 |
| Two `count(DISTINCT)` | 859 to 972 | 1,274 to 1,340 | 539 to 798 |

Quantiles are unchanged, at 1.7 to 2 times the peer's CPU, and an ungrouped one still runs in one task.
