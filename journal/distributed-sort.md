# Sorts and windows without PARTITION BY

## Problem

`ORDER BY` without `LIMIT`, and any window whose functions share no partition key, gathered all rows in one task.

## Options

| Option | Assessment |
|---|---|
| Sort in every task, and merge in one | Not built. It needs no further stage, but the merge and everything after a window stay serial. |
| Let the coordinator choose ranges from samples in task results | Not built. It saves two stages, but puts values and ranges in the scheduler. |
| Ranges as ordinary stages (chosen) | A sample, an `ASOF` lookup of each row's range, and a shuffle that divides the range ids instead of hashing them. The scheduler is unchanged. |

The sample is the rows with the lowest hashes. A random sample is cheaper, but a resumed query must reproduce its chunks, and a fixed
sampling rate needs a row count. Identical rows enter the sample together, so an input of few distinct rows gets few ranges.

A ranking function or running total is evaluated within its range and combined with the totals of the preceding ranges. `lag`, `lead`
and short frames get copies of the neighbouring rows. Ties are the hazard there: the task that picks a range's last rows and the task that
sorts the range must agree, so the order is extended by every column that the functions read.

## Result

10 million rows, 8 threads on a machine with a load average above 100, three alternating runs of `varied-operators`:

| Query | Worker CPU ms, one task | With ranges | Latency ms, one task | With ranges |
|---|---|---|---|---|
| `ntile(10)` | 1,609 to 2,358 | 4,735 to 5,163 | 1,670 to 2,407 | 890 to 1,764 |
| `lag` | 1,425 to 2,015 | 4,891 to 5,330 | 1,441 to 2,045 | 1,174 to 1,843 |

This is a trade: about three times the CPU time, for work that spreads over the workers and their memory. I expected under twice.
The profile is flat: the sort is 22%, and the range lookup takes 130 ns per row. The planner therefore uses ranges only when a
deliberately low estimate is large. An idle machine was not measured. DuckDB 2.0.1 needs 1,350 to 2,280 ms of CPU for these queries.

## A bug

`create_sort_key` returns a `BIGINT`, not a `BLOB`, if the key fits in 8 bytes. The first rank filter failed on such keys.
