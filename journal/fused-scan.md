# The fused scan

## Problem

A scan that only filters would leave a hash build, a probe and a hash aggregate to DuckDB in every task. With tasks of a
few million rows, those cost more than the scan.

Figures are CPU milliseconds from `bench/scan/run.sh`: 9 million rows, one task, medians of 5 alternating runs. The
machine (AMD EPYC, 32 vCPUs) was oversubscribed, which inflates all times; differences below 30% are noise.

## Design

A batch is a vector of row numbers for each source: the row group and each joined input. A join appends a source, and a
filter compacts them all. Late materialization follows from that without further rules.

The aggregate is a *pre-aggregation* per row group, indexed by codes, below DuckDB's own aggregate. The alternative, a
complete aggregate operator, would need its own hash table, spilling and 128-bit sums, and a decision at plan time about
density, which is known only per row group. Here a batch that could overflow, or a row group with too many cells, passes
through as one partial result per row. With many groups that costs about as much as DuckDB alone (455 against 420 ms).

## Each optimization by itself

Each column disables one switch of `ScanOptions`. Clustered on the join key:

| Query | All on | No key filter | No run index | No encoded filter | No lookup join | No vector arithmetic | No dense aggregation | No top-n | DuckDB 1.4.3 |
|---|---|---|---|---|---|---|---|---|---|
| `q01_region_totals` | 8.7 | 36.8 | 19.6 | 10.0 | 155.0 | 9.0 | 17.9 | 9.6 | 118.7 |
| `q02_sla_misses` | 11.6 | 147.6 | 23.1 | 15.6 | 257.4 | 13.3 | 30.8 | 11.5 | 191.3 |
| `q03_top_charges` | 4.1 | 15.3 | 9.7 | 5.6 | 88.4 | 4.8 | 4.4 | 7.7 | 159.7 |
| `q04_lost_shipments` | 4.2 | 51.8 | 7.5 | 7.9 | 11.6 | 4.2 | 4.4 | 4.3 | 114.9 |
| `q05_idle_routes` | 17.6 | 18.0 | 17.5 | 27.6 | 19.1 | 17.2 | 18.7 | 17.4 | 27.8 |
| `q06_industry_customers` | 26.3 | 48.0 | 33.8 | 27.8 | 120.5 | 26.1 | 26.1 | 27.8 | 107.2 |
| `q07_monthly_trend` | 7.5 | 32.6 | 17.5 | 7.2 | 119.6 | 7.3 | 19.8 | 7.2 | 78.9 |
| `q08_plan_versus_actual` | 17.5 | 76.5 | 31.1 | 18.3 | 920.7 | 37.1 | 44.5 | 21.1 | 965.4 |
| `q09_claims_by_region` | 8.0 | 48.5 | 22.8 | 8.8 | 170.9 | 8.3 | 8.4 | 8.1 | 327.8 |
| `q10_plan_coverage` | 49.6 | 47.0 | 74.1 | 50.7 | 517.6 | 47.7 | 392.8 | 47.3 | 536.6 |
| `many_groups` | 454.7 | 442.1 | 455.3 | 486.7 | 467.6 | 445.9 | 345.5 | 338.4 | 420.1 |
| `no_join` | 57.6 | 138.8 | 47.7 | 146.0 | 475.4 | 68.7 | 207.9 | 53.9 | 278.4 |
| `point` | 13.8 | 57.7 | 14.4 | 56.0 | 14.0 | 14.0 | 15.0 | 14.1 | 201.9 |
| `sparse_key` | 69.9 | 73.7 | 78.3 | 75.8 | 195.6 | 82.3 | 93.2 | 78.1 | 267.7 |
| `string_key` | 21.4 | 63.6 | 42.4 | 21.0 | 261.5 | 22.5 | 29.4 | 19.9 | 465.9 |
| `string_left` | 73.5 | 73.5 | 116.6 | 75.4 | 731.4 | 67.1 | 412.3 | 75.0 | 685.8 |

In this benchmark the lookup join supplies the key filter, so disabling it removes both. q05 keeps DuckDB's anti join,
because the input is the preserved side; on a cluster the stage planner turns it into a key filter and a DISTINCT.

## Roofline

q01 selects about 330,000 rows in short runs and reads three columns of each. The limit is the number of cache misses
that overlap, not arithmetic or bandwidth. A microbenchmark of 21-bit gathers at 3.6% selectivity over 315 MB gave:

| ns per selected row | Short runs | Scattered |
|---|---|---|
| Scalar loop | 15.8 | 12.0 |
| A prefetch pass, then the loop | 8.8 | 11.4 |
| Prefetch 128 rows ahead (chosen) | 7.3 | 7.2 |
| AVX-512 gather | 8.3 | 9.9 |
| AVX-512 gather with prefetch | 6.2 | 6.9 |

The scalar loop with prefetch works for every bit width and instruction set. Three columns at 7.3 ns give 7 ms for q01,
against 5 to 10 ms measured over several runs. Prefetching alone took q01 from 14.3 to 6.3 ms and q07 from 14.7 to 7.4 ms.
Fewer misses would need the columns of a row to share a cache line. Without clustering, the bitmap test adds about 0.75 ns
for every row, most of it in the gather instruction.

## Wrong guesses

- *Out-of-order execution will overlap the misses.* It covers only a few runs, because every row takes several instructions.
- *DuckDB's expression executor is cheap enough on 3.6% of the rows.* Comparing a DECIMAL with a BIGINT casts both to 16
  bytes, one function call per value. Evaluating in 64 bits whenever a batch's magnitudes allow it halves q08.
- *Inputs can be flat vectors, copied into key order for locality.* For 5 million rows that touched an estimated 760 MB of
  new memory. Encoded columns with streaming index passes cut the first run of q08, which builds the index, from 734 to
  116 ms. The price is an encoding pass on arrival and one more indirection, about 15% on warm short queries. A new upload
  of that size still costs each worker about 300 ms, a third of it in the kernel, and is the largest remaining cost of the
  freight mix.
- *A general hash map of strings is good enough for the index.* It allocates per key and rereads every key when it grows.
  With one heap and a table of hashes, the first run of a join with 4 million string keys fell from 7,000 to 1,474 ms (one
  run each, side by side). Probing is unchanged.
- *A left join must look up every row.* Splitting a sorted row group into matched and unmatched runs takes q10 from 74 to 50 ms.

## What differential testing found

- Predicates in plan order could fail on a row that DuckDB removes first, because its table scan runs safe single-column
  predicates before the rest. The scan now uses the same order.
- `Expression::CanThrow` is not trusted for dictionary filters: an error on an entry disables the filter for that row group.
- DuckDB 1.4.3 as the reference gave invalid dates or failed for `date_trunc` groups until its statistics propagation was
  disabled, and its Parquet writer merges `-0.0` with `0.0` in a dictionary-encoded column.
