# Matching queries to materialized views, and choosing the views

## Problem

At 60 TB a short freight query matches 2 to 17 billion rows. Its aggregate sits above a join with a private file, so no
stored result can answer it, and its date literals move by up to 30 days, so its range is rarely whole months.

## Design

**A view row is a weighted base row.** The pass leaves the joins in place. It replaces the scan by a relation of keys and states,
and rewrites the aggregate above: `count(*)` becomes `sum(count)`, and `sum(key)` becomes `sum(key * count)`. Duplicate and NULL
local keys, residual conditions, semi joins and several joins then need no rule. Outer joins need one: a padded row has weight 1.
The existing pushdown of aggregates below a join was the first plan. It handles one equi-join and no aggregate that reads both
sides, which excludes q02, so it was not used.

**A period is stored as its first instant, in the column's type.** An expression that is constant within periods is evaluated
unchanged on that value, and ranges and key filters work as on a table. A range of the base scan must be rounded down to
periods before it is applied to parts.

**Other rows join the union as groups of one row.** Aggregating them by the view's keys first would replace a dense aggregate
over a few regions by a hash aggregate over many keys. The edges of a time range are matched again, to a finer view or to the table.

**Sums are DECIMAL(38).** A 64-bit state could overflow while a part is built. The scan already encodes small wide integers as words.

**Local factors leave a sum only with a proof.** Type bounds come first, then segment statistics, then the upload itself, which
the coordinator decodes once per digest. Otherwise a view would hide an overflow error, or turn the NaN of `0 * inf` into `inf`. A CSV
file's rate is a DOUBLE, so q02 needs floating-point factors. That changes the rounding, as any other order of summation does.

**`suggest` reads shapes, not plan text.** Planning records the smallest view of each scan, using the same aggregate rewrite as
matching. Sizes are the lesser of a bound for uniform, independent keys and a real build on sampled segments. The bound misses skew and
filters, and the sample misses the merging of days into months. The planning time that recording adds was not measured.

## Measurements

Dense slice 1/16,000 (21.9 million rows, 62 routes), two workers of one thread, on a machine with a load of about 110 on 32 cores.
`suggest --apply` after 100 queries of the mix chose eight views, estimated at 4.05% of the table and built at 3.90%:

| View | For | Estimated size | Actual |
|---|---|---|---|
| Route by month, and by day | q01, q05, q07 | 0.001%, 0.020% | 0.001%, 0.021% |
| Route, service level and hours of delivered rows by month, and by day | q02 | 0.38%, 2.94% | 0.28%, 2.91% |
| Top 100 by route and month | q03 | 0.22% | 0.17% |
| Lost rows | q04 | 0.15% | 0.16% |
| Route and carrier | q10 | 0.026% | 0.025% |
| Customer by month | Only the benchmark's cache-warming query | 0.31% | 0.33% |

Task CPU time with a local file that holds all 62 routes: the mean of five date shifts, as the range of three alternating runs.

| Query | Rows scanned, views off | On | CPU ms, views off | On |
|---|---|---|---|---|
| q01 | 9,403,988 | 30,406 | 17.9 to 18.4 | 3.2 to 4.2 |
| q02 | 20,332,019 | 717,185 | 82 to 91 | 9.4 to 10.2 |
| q03 | 4,676,215 | 1,584,305 | 26 to 38 | 10.1 to 10.9 |
| q04 | 10,873,822 | 44,034 | 124 to 139 | 7.7 to 8.6 |
| q05 | 2,225,042 | 15,054 | 5.4 to 6.1 | 1.9 to 2.3 |
| q06 | 4,876,215 | 4,876,215 | 81 to 117 | 95 to 137 |
| q07 | 21,897,702 | 496 | 49 to 50 | 1.7 to 2.1 |

About 2 ms of each figure is fixed. Each part's own gain:

| Change | Before | After |
|---|---|---|
| Daily views for the edges, q01 | 3.2 million rows, 9 ms | 30,000 rows, 4 ms |
| Daily views for the edges, q02 | 1.9 million rows, 14 ms | 0.7 million rows, 10 ms |
| `x = x` for `x IS NOT NULL` in a count's filter, which keeps q02's base edge in the run kernels | 15.5 ms to aggregate it | 5.9 ms |

The last pair comes from separate runs, between which the query without views also went from 98 to 69 ms.

## Weeks, and wide sums

On the 1/5,000 slice (83 million rows), with a plan that holds 199 of its 200 routes:

| Change | Before | After |
|---|---|---|
| Weekly and quarterly candidates; a weekly top 100 takes 0.63% of the table. Rows that q03 scans | 4.4 million | 0.8 million |
| Run kernels for values of over 32 bits, as a view's sums are. Task CPU ms of q02, in three alternating runs | 22.6 to 23.5 | 17.2 to 17.9 |

The new candidates exposed three faults of the advisor. A time range was recorded as needing years, which weeks do not divide. Size bounds
omitted NULL keys. And a view that had once become redundant was never reconsidered, so a second `suggest` proposed it.

## Misses

**2 core-seconds per short query is out of reach.** The difference in the workers' CPU time between that plan and one with 9 routes, times 315, gives
the cost of a plan at 60 TB. That is 2.9 core-seconds for q02, 0.5 for q03, 93 for q06, and nothing measurable for q01 and q05: a weighted mean of 9, or 0.9 without q06.
q04 takes 7. This omits the costs per row group, which both plans share.

- No view helps q06. Route, customer and transit hours together are nearly unique, and the median is grouped by a column of another table.
  Its scan would have to take about 3 ns per row instead of 24. Exchanging its sets as bitmaps gained 2% to 14% with the large plan and nothing with the small one.
  Unrolling its two scatter loops, which are 37% of the profile, gained nothing. Neither was kept. Not tried: one view for the distinct customers and a view over the join for the median.
- No view helps q08, which compares each weight with a local value, or q09, which joins on the shipment id.
- **Views do not pay on the varied benchmark.** They make a few queries 2 to 13 times cheaper, but the long queries that take most of the CPU time need single rows.
  Rounds with views had 4% to 13% less throughput. The coordinator, catalog and object store used about 2 ms more per query, or 3%. The clients, whose work
  is the same, also used 5% to 9% more CPU time in those rounds, so the rest may be the shared machine.
- The advisor prices a view row like a base row, and charges nothing for maintenance. It therefore proposes views for tables of a few thousand rows.

## Defects and wrong guesses

- The advisor's first cost model charged whole periods at the table's price, and proposed nothing. The second charged edges at the view's price, and proposed no daily view. The test now bounds the rows scanned.
- The fuzzer found that `sum(3) FILTER (...)` over a filtered count of 0 gave 0 instead of NULL.
- It also found a wrong answer without views: the run kernels counted rows with a NULL cluster key in `NOT IN`.
- Two of its reports were its own faults. Sums of inexact doubles cancelled differently, and DuckDB 1.4.3 ignores the collation of a `DISTINCT` argument.

## Fuzzing

`fuzzer.views --first-seed 300 --seed-count 24 --change-count 24 --query-count 80` ran 46,080 queries. 26,461 read a view, 2,926 of them
several and 1,337 in a past snapshot. There were four reports, none a wrong answer. In three, the cluster raised an overflow in
`count(a * b)` with and without views, which plain DuckDB's statistics had optimized away. In one, a DOUBLE sum whose exact value is 0 was
-4e-10 against 1e-9. The oracle now accepts an error that unoptimized DuckDB also raises, and the DOUBLE factors have one sign.

With builds as queries, two runs with `--seed-count 21`, from the seeds 1100 and 1200, had 40,320 queries each and no report. 21,513 and 21,044 read a view.

The general fuzzer's queries were also repeated after `suggest --apply` with no effective budget: 730 were equal, and about 120 of them read a view.
