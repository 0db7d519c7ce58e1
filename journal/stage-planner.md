# Structure of the stage planner

## Problem

Any optimized DuckDB plan must become stages with at most one scan each, and a short query cannot afford a
millisecond of planning or a needless stage.

## Decisions

**A relation is a list of branches.** A stage has one scan, so with one plan per relation, `UNION ALL` of two tables
needs an exchange of raw rows before the next operator. With branches, filters, broadcast joins and partial aggregates
are copied into each scan. The same form expresses `small LEFT JOIN large` as distributed matches plus unmatched rows.

**Delim joins become two CTEs**, the outer rows and their distinct correlated columns. Key filters and exchanges then
need no rule for correlation, and cheap CTEs are inlined so that each reader filters its own scan.

**Partial aggregates are ordinary aggregates**, which the scan can fuse, instead of exported states. `sum / count` in
double precision does not equal DuckDB's `avg`, which divides in extended precision, so one scalar function does that.

**Unknown sizes count as large.** Guessing few groups for a string key would gather a whole table when the guess is
wrong. The price is a third stage for q02: 59 ms of cluster CPU (47 to 68) against 53 ms (42 to 60) with a gather.
For q06, shuffling for `count(DISTINCT)` and `median` took 117 ms of CPU and 69 ms of latency; gathering took 111 ms
and 94 ms. The set-up is that of `join-distribution.md`.

## Planning time

CPU time for a connection, deserialization, validation and staging, in a loop on a loaded machine:

| Plan | First version | Now | Change |
|---|---|---|---|
| `SELECT 1` | 0.08 ms | 0.10 ms | |
| The shape of q02 | 0.28 ms | 0.32 ms | |
| 450 united scans | 50 ms | 38 ms | |
| 9,000 averages | 81 s | 1.3 s | Equal partial aggregates are searched among the last 64 only |
| 25 nested outer joins | stopped after 15 s | 6 ms | Each level copied the plan below it; over 200 operators it is exchanged instead |
| 240 joins on one key | 3.3 s | refused | The limit is 128 nested joins |

Inside a coordinator, with cold processor caches and segment pruning, the ten freight queries take 0.6 to 1.1 ms.

## Faults that the differential tests found

- Splitting `count(DISTINCT x)` after a shuffle by `x` is wrong under `ROLLUP`: a coarser set counts a value once per
  finer group.
- A partial aggregate with grouping sets kept its input's partitioning, although every task emits NULL keys.
- `Expression::IsVolatile` does not look into lambda bodies, so a stage with `random()` in one counted as deterministic.
