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
a fifth of the profile on top of DuckDB's operator. String keys therefore stay with DuckDB, except in the partial step of
[value summaries](value-summaries.md), which needs the table to bound its memory.

## A bug

The first version kept pointers to the replaced operator's expressions. DuckDB destroys operators in order of creation, so
the table's destructor read freed memory. Unit tests and 900 fuzzed queries passed, and workers crashed under traffic. The
table now owns copies.
