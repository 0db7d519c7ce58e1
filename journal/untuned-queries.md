# Operators and plans for queries that nobody tuned

## Problem

Throughput at peak is the inverse of CPU time per request. On the varied tuning half, the twelve long templates were 83 of the 89 ms of worker CPU
time per request, and the coordinator added 8. Their profile was flat: the group table had 8%, `memset` 6%, and nothing else more than 3%.
On TPC-H, CPU time was already half of the peer's, but many stages ran in one or two tasks. [The heap](shared-heap.md) has its own entry.
The validation half was neither read nor run until the end.

## Changes

Worker CPU milliseconds on a machine with a load average of 30 to 190, where repeated runs differ by up to a fifth. A query's figure is the mean over
three sets of literals of the best of one to three runs, and an operator's is one `EXPLAIN ANALYZE`. The changes were built in four batches, so each
row names the query or operator on which that change dominates; none was measured strictly alone.

| Change | Measured on | Before | After |
|---|---|---|---|
| Windows on a packed vectorized sort | t28, a `lag` over 1.2 million rows | 330 | 170 |
| Evaluating an expression once per code or time bucket | t27's `min(date_trunc(...))` in the scan | 315 | 78 |
| The same for `date_diff` and `strftime` | t27 | 715 | 497 |
| Variances in the dense aggregation, with Welford's update | t36 | 163 | 121 |
| Two passes instead of a division per value | t36 | 121 | 80 |
| Hashing sparse combinations of codes, and a cheaper hash for shuffled strings | t30 | 849 | 634 |
| No hashing for sorted cells | TPC-H q18 | 799 | 602 |
| `EXISTS` as a plain semi or anti join | q04; q21 | 124; 480 | 71; 220 |
| A bitmap index for an unfused semi join on an integer, and key filters that read the numbered broadcast | q21 | 220 | 168 |
| A lookup and a filter instead of a range index, for up to 4 rows per key | t26 | 260 | 149 to 208 |
| One probe for an outer join that keeps a large broadcast | t35 | 354 | 260 |
| Longer plain lists in histograms, and selection instead of sorting | t32 | 745 | 552 to 599 |
| Writing summaries straight into the result | t25 | 227 | 172 |
| A rank filter without sort keys | o08; o09; o10 of `varied-operators` | 722; 1,368; 1,547 | 284; 766; 1,551 |
| A scalar subquery over an aggregate counts as deterministic, so its local input is cached | Client CPU of hybrid q22 | 161 | 8 |
| Skipping string key filters that pass most rows, and decoding small dictionaries once | t30; t32 (no measurable gain) | 548; 503 | 564; 599 |
| Slices for an aggregate by the cluster key | Rows that t27's first stage shuffles | 3.2 million | 1.1 million |

The twelve long templates went from 417 to 266 ms, against the peer's 581, and TPC-H's geometric mean from 109 to 86 ms after two batches.

**Slices.** A task can now scan one nth of the rows of its row groups. That spreads a table of one row group over a worker's threads. It also approximates
a division by key range without any boundaries, because equal slices of row groups that are sorted by one key hold similar keys.

**Task sizes.** The cost model assumed 0.5 ns per row for every key filter, which holds only on the cluster key. TPC-H's scans of 18 million rows therefore had
two tasks. Other key filters now count 2 ns, and each estimated output row 30 ns.

## Result

Peer / ours, one query at a time. The two columns are from different idle machines and seeds, and the second includes other work on the scan.

| | `0d870f8` | `6b681cb` |
|---|---|---|
| TPC-H remote, latency | 0.83 | 1.16 |
| TPC-H hybrid, latency | 0.97 | 1.32 |
| Validation half, latency | 0.60 | 0.77 |
| Validation half, geometric mean of CPU time | 1.13 | 1.37 |

Weighted by traffic, the peer takes 1.8 times our CPU time on the tuning half and only 1.2 times on the validation half. Twelve long templates
are too few to find the other half's slow plans, and its worst query is still 5.5 times slower than the peer. Its profiles were not examined.

**A probable cost.** On freight with 10 million rows, one query at a time, weighted server CPU time was 25.5, 25.8 and 27.6 ms before and 34.9, 28.7 and 31.5 ms
after, alternating at a load average of about 150. The later build also had the paged column cache and materialized views, so the cause is not isolated. Slices are
the suspect: an idle cluster now runs small scans as more tasks. A worker with a backlog gets fewer, so peak throughput should be affected less.

## Wrong guesses

- A trial with three benchmarks on one machine gave 1.33 for TPC-H remote. Contention slows the peer more, because it uses more cores.
- I expected lookups without branches to halve the group table's time. t30 stayed at 813 to 849 ms: its rows take 80 bytes, and the table is bound by cache misses.
  Fewer rows helped where faster lookups did not. A final aggregate with 560,000 groups per task still takes about 75 ns per group.
- I assumed that the `EXISTS` rewrite missed TPC-H because DuckDB had swapped the join's sides. DuckDB had replaced the correlated column by the one that it equals.
- The first version of sparse cells cleared the dense array at sparse indexes, and crashed workers in the benchmark. The test of many groups had only one row group; it now has three.

## Not built

| Idea | Reason |
|---|---|
| Choosing between a broadcast and a shuffle from actual sizes | It needs both plans in the stage graph, and the decision in resume tokens and cache keys. No profiled query lost much to a wrong choice. It was [built later](second-round-of-untuned-queries.md#revising-a-plan), by planning again. |
| Building a large broadcast's index on several threads | A worker's other tasks wait for it, which is why t35 is the slowest template against the peer. |
| A lower fixed cost | A trivial query still takes about twice the peer's latency. A third of the client's profile is DuckDB's binder and optimizer, and half of the coordinator's is gRPC and the kernel. Planning during the pin would save about 1 ms. |
