# More kinds of untuned queries, and plans revised from actual sizes

## Problem

After [the first round](untuned-queries.md), the peer took 1.8 times our CPU time on the tuning half but only 1.2 times on the validation half. Twelve
long templates were too few to find slow plans. The old validation half therefore joined the tuning half, as t37 to t72, and a model wrote 36 new validation
templates after reading the manual, but before reading `src/` or any profile. Forty further queries, one construct each, served to find gaps. On those we took
1.2 times the peer's CPU time, and up to 4.5 times; `approx_count_distinct` had 15 times its latency, because all rows went to one task.

## Changes

Cluster CPU milliseconds on 10 million playbacks, the best of three or four runs, at a load average of 20 to 60. Repeated figures differ by up to a quarter, so
smaller differences mean nothing. Each row names a query on which that change dominates; the builds also differ in task sizing.

| Change | Query | Before | After | Peer |
|---|---|---|---|---|
| A scan for each `DISTINCT` argument | t61; three distinct counts by country | 1,513; 2,363 | 686; 1,021 | 1,427; 1,250 |
| One shuffle for a distinct count with many groups | Distinct titles by account | 1,442 | 813 to 1,021 | 1,445 |
| Exchanging DuckDB's states | `corr`, `regr_slope` and `covar_pop` by country; `approx_count_distinct` | 1,120; 627 | 411; 342 | 250; 171 |
| One sort for ordered aggregates | `string_agg ... ORDER BY` by account | 2,642 | 278 | 817 |
| `DISTINCT ON` as a rank limit instead of `arg_min` of sort keys | Last payment of each account | 2,461 | 909 | 1,716 |
| Whole-partition windows as an aggregate and a join | `sum` over 3 partitions; `max` and `avg` over 495,000 | 281; 742 | 34; 347 | 79; 323 |
| `percent_rank` in the memory window | By currency | 573 | 292 | 398 |
| A join in the partitions of its aggregated side, which was computed twice | t62 | 1,481 | 594 | 610 |
| Distinct keys before a large semi, anti or mark join | t65 | 277 | 140 | 374 |
| Fusing decorrelated joins, whose leftover `mark_types` had excluded them | Correlated `max` | 406 | 214 | 282 |
| Vectorized `CASE`, `COALESCE` and division | Three conditional sums | 398 | 171 | 246 |
| Vectorized `round` | Grouping by a rounded DOUBLE | 362 | 201 | 289 |
| `time_bucket` as a bucket of the dense aggregation | Buckets of 6 hours | 391 | 48 | 261 |
| The expression cache for predicates | t48; t51 | 52; 42 | 29; 19 | 489; 25 |
| Packed group keys, one-word sums and buckets of one cache line | TPC-H q18; t63 | 764; 510 | 508; 415 | 615; 687 |

The forty queries' mean went from 599 to 396 ms, against the peer's 492. The old validation half's weighted mean went from 110 to 73 ms, against 141.

**Speculative operands.** A vectorized `CASE` computes every branch for every row, but must not raise the error of a branch that a row does not take. An operand is
therefore computed only by our own operations, which decline instead of failing, or by DuckDB if it cannot fail. Otherwise DuckDB evaluates the whole expression.

## Revising a plan

| Option | Assessment |
|---|---|
| Both plans in the stage graph | Everything above a join is planned twice, so the graph is exponential in the joins. Not built. |
| Plan one stage at a time | The planner would have to suspend inside its recursion, and independent stages would run in turn. Not built. |
| Plan again with the observed count, and restart if the plan changes (chosen) | The scheduler, relays, result cache and resumption need no change. The finished stages run twice. |

Only the choice of a join's distribution sees the observed count, so an unchanged choice gives the same bytes and the query continues. The resume token needs no
decision in it: it is a checksum of the delivered chunks, and a revision precedes them. The tests cover both directions. **Its gain is not measured**, because I know of no benchmark
query that it revises: one broadcast had 2.8 times its estimate, and was still the better plan. It guards against a broadcast that correlated predicates make 100 times larger than estimated.

## Result

On the new validation half, which was not profiled, the peer takes 1.45 times our weighted CPU time, and on the tuning half 1.6 times. The latency ratio is 0.75, because
short queries take about 18 ms against 12. [The benchmark page](../docs/benchmarks.md#varied) has the tables.

**A regression that only scale factor 30 showed.** Before the planner's changes, the best of two runs had ratios of 1.65 remote and, in one run, 1.62 hybrid; afterwards they were 1.52 and 1.58.
Remote q04 went from 0.2 to 1.5 s, and q22 from 0.46 to 0.57 s. Their estimates satisfy the rule that deduplicates a semi join's keys, because it ignored the date range on `orders`.
q04 then groups about 41 million keys instead of filtering by 1.7 million. I had measured the rule only with 500,000 keys. It now counts range predicates and applies
to at most a million keys; scale factor 30 was not run again.

## Wrong guesses

- I expected rows of 16 instead of 40 bytes to halve the group table's time. q18 gained a third, and o01, with three string keys, nothing. A shuffled row still passes through
  two hash tables, an encoder and a decoder, none of which has more than a fifth of the profile.
- The dense aggregation's hash table of sparse cells became a direct-mapped cache, which needs no probing or growth. With 2^16 slots, o03 took 596 ms and t30 667; with 2^18, 722 and 482.
  Before, they took 663 and 495. The cache has 2^17 slots, and stays because it is simpler, not because it is faster.
- Our indexed join in place of DuckDB's hash join for integer keys took 15 to 17 ms against 19 to 23, for 274,000 rows. It cannot spill, so a large task would run twice. Not kept.
- The differential fuzzer passed 3,000 queries while every exchanged state failed to deserialize: it generates none of those aggregates. `tests/execution/test_analytic_plans.py` covers them.

## Remaining gaps

| Kind | Latency, ours / peer | Cause |
|---|---|---|
| Hybrid TPC-H q10 at scale factor 30 | 5.8 | The client spent 15 s of CPU time in a repeated run. Its 4.5 million customers with five opaque columns probably exceed the 256 MiB cache of encoded inputs. |
| t66, formerly v30, a self-join on four keys and an inequality | 4.6 | Unknown. It took 0.4 to 0.7 times the peer's latency with the five sets of literals that I tried, so other literals probably get another plan. |
| v69; t62; t35 | 2.9; 2.5; 2.2 | v69 is a validation template, and was not examined. t35 has several stages of one task. |
| `first(x ORDER BY a, b)` with many groups | 2.7 to 2.9 | `arg_min` of sort keys allocates per group. |
| Ungrouped quantiles of decimals and doubles | 1.6 to 2.4 | One task receives all rows. |
| Millions of groups on strings (o01, o02), `count(DISTINCT (a, b))` | 2.1 to 2.2 | The exchange, and no group table for nested keys |
| A window without `PARTITION BY` (o15, o16) | 1.9 to 2.3 | Assigning a row to its range compares sort keys as strings, at 130 ns per row. Searching 16-byte prefixes first showed no gain on a busy machine, and was not kept. |

The fuzzer's performance mode reported 12 of 175 queries above five times the peer's CPU time. Three computed a window that nothing read, which the planner now skips unless it has become a join.
Most of the others compare lists, cast unions or join on disjunctions with collations; they were not profiled.
