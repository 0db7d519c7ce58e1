# Broadcast, gather or shuffle

Figures are CPU milliseconds of two workers and one coordinator: the median and range of seven alternating runs with
shifted dates, on a shared and loaded 32-core machine. The table holds the last 50 million rows of a 100-million-row
freight data set.

## A large upload (q08: 5.45 million rows, two keys)

The first rule broadcast every upload up to 256 MiB, on the guess that workers cache its index. But each date range is
a new upload, so every worker decoded and indexed all of it for each query.

| Plan | CPU ms |
|---|---|
| Broadcast the upload; fuse the join into the scan | 1,963 (1,671 to 2,506) |
| Filter the scan by the upload's distinct keys; shuffle both sides | 1,283 (1,081 to 1,387) |
| Filter the scan likewise; gather it, and probe it with the upload in one task | 683 (583 to 1,053) |

The first plan's cost also grows with the worker count. The last is safe only if the filtered scan is small, which the
row count of the upload does not show, so large uploads now carry a HyperLogLog estimate for each column. An earlier
estimate chose that plan by accident: it took a timestamp's range in microseconds for a distinct count.

## Two large tables (q09: 2 million claims, about 1.8 million matching shipments)

| Plan | CPU ms |
|---|---|
| Broadcast the claims, whose index the workers have cached | 160 (138 to 256) |
| Shuffle both sides | 834 (804 to 1,189) |

## Decision

`join_distribution.cpp` compares costs per row. Three are derived from the tables above: 180 ns to shuffle and join,
200 ns per worker to index a composite key, and 80 ns to probe in one task. Two are estimates that were not measured by
themselves: 60 ns per worker to index a single key, and 100 ns to gather. With them q09 broadcasts up to five workers.

The two index costs were later replaced, and q08 is broadcast again; see [key-indexes.md](key-indexes.md).

Not built: choosing after the smaller side has run, when its size is known.

## NOT EXISTS (q05)

A cast on the key keeps DuckDB from removing the delim join, which cost a stage to deduplicate the upload. A semi join
with the upload itself removes the stage. CPU did not change measurably: 30 ms (23 to 33) before, 30 ms (26 to 33) after.

## Millions of keys

`bench.key_sets` tables: 20 million rows on four workers. Cells are the workers' CPU seconds for an inner join, median and range of
two or three runs at a load average of 50 to 180.

| Keys | Plan | CPU s |
|---|---|---|
| 20 million strings | Shuffle, with a key filter | 57 (54 to 65) |
| | Shuffle, without it | 20 (18 to 21) |
| 5 million strings | Broadcast | 12.5 (12.4 to 19.4) |
| | Shuffle, without a key filter | 8.3 (8.0 to 9.1) |
| 5 million integers | Broadcast | 2.7 (2.6 to 3.9) |
| | Shuffle, without a key filter | 4.2 (3.4 to 4.8) |

The key filter was meant to save work at any size. But one task deduplicated the keys and every worker indexed them, which is
the cost that the shuffle was chosen to avoid. It is now omitted if that exceeds shuffling half of the scan. A distinct string
costs 240 ns per worker in the model instead of 60. Integers keep their low 15 ns, because a later query can reuse the index.

The higher cost alone was a mistake: with 1 million keys, a table of 100 further columns was then shuffled, at 4.4 (string) and
4.5 (composite) times DuckDB's CPU time. Counting 5 ns per byte of a wide row, and only a key's distinct strings, gave 1.1 and 0.6.

## Another schema

Fifteen analyst queries on a star schema, with 12 million line items and 3 million orders, all remote. Cells are the CPU time of
the client and four workers divided by plain DuckDB's, as medians of three warm runs that reuse their broadcasts. All answers
were equal.

| Query | Before | After |
|---|---|---|
| `EXISTS` on line items, for the orders of a quarter | 11.3 | 1.9 |
| Line items below the average of their part, for a few parts | 7.4 | 0.5 |
| Five scans and star joins with aggregates | 0.1 to 0.8 | 0.1 to 0.7 |
| Counts over a left join; `IN` with `HAVING`; a partitioned rank | 1.0 to 1.5 | 0.9 to 1.3 |
| `ROLLUP` with a distinct count | 1.0 | 0.2 |
| Two grouped quantiles | 1.9, 2.0 | 1.6, 2.0 |
| A running total without partitions | 1.0 | 1.7 |
| `ORDER BY` of 3 million rows, with their download | 2.6 | 2.3 |

Only the first two rows and the [`ROLLUP`](value-summaries.md#spilling) had their plans changed; the other differences show the noise.

- The first broadcast the line items, because a date range inside one segment did not lower the orders' estimate. The overlap of
  a range with each segment's bounds now ranks the plans. One outlier makes that estimate far too low, so it does not decide whether
  a side fits in a broadcast.
- The second kept its outer rows in a CTE, which lost their distinct counts and, without any estimate, passed for a small upload.

The sort remains the worst gap, at 3.7 to 7.5 times DuckDB's latency. A parallel sort needs range partitions from a sample and
an ordered last stage. Not built.

## A better estimate made q08 slower

Freight throughput fell to 0.78 times that of `ad3ebeb`, and we suspected evicted indexes, smaller partitions and the paged cache. A profile of both builds showed
DuckDB's hash join in one and our index in the other. The planner now estimated 83,000 rows for q08's scan (304,000 in fact, of 50 million), and a side below
`max_gather_rows` was broadcast without comparing costs. One task then deduplicated the 6.1 million uploaded rows, and another probed with all of them.

That shortcut now applies only if the other side is distributed. q08's task time fell from 249 to 152 ms with a new upload, and from about 270 to 11 ms
with a cached one (busy machine). On 40 workers the costs still choose the gather, because each would index the upload.

**It was not the main cause.** On 100 million rows, throughput [stayed at 0.76x](varied-benchmark.md#the-run-on-new-validation-templates). On 50 million, with clients as the
bottleneck and so no delayed queries, the two builds had already used the same CPU time per query (30.5 and 30.0 ms). That points to the delay itself: about 100 waiting
q08 hold over 1 GiB of uploads, which coordinators and workers then spill. That is untested.
