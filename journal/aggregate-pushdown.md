# Aggregation below joins, and key filters from actual sizes

**Problem.** The first profiles of TPC-H at scale factor 3 and of the varied benchmark showed four kinds of waste:

| Query | What the profile showed |
|---|---|
| q10 | 450,000 customers with five strings were broadcast and indexed on every worker, to be grouped by those strings. |
| q13, t29 | The preserved side of an outer join was broadcast, so the other side was evaluated twice. In t29 that side was a partitioned aggregate, whose one task built both hash tables. |
| q09, q18 | One task deduplicated millions of keys for a key filter that removed no row. |
| q09, q21, t30 | Any key filter made a scan count as ten times cheaper, so it ran as 2 tasks on 8 threads. |

Distinct-value sketches, added separately, took q18 from 4,950 to 1,200 ms of worker CPU and q21 from 1,640 to 490 ms before any change below.

## Changes

**A. Aggregate one side by its join keys first, and price outer broadcasts.** The textbook rule is to push whenever the groups are
fewer than the rows. That was not built: a lookup plus a dense aggregate costs a few nanoseconds per row, and a hash aggregate by the join
key about 40. So the rule applies only if the result has about as many groups anyway, or the other side cannot be broadcast.

A pushed aggregate evaluates its arguments on rows that the join would discard, so `price * (1 - discount)` could raise an overflow that
DuckDB never raises. Refusing fallible arguments would exclude q10, and `TRY` with a failure flag would not be fused. The column
ranges in the manifests bound the magnitude instead.

**B. Let the actual row count of a stage decide on its key filter.** Planning again after each stage would also correct the join's
distribution, but needs the decisions in resume tokens and cache keys, and a restart rule. A key filter is only an optimization, so
the plan can carry it with a row limit, and the coordinator omits the input if the producer exceeds it. The plan never changes, and the
limit is left out of the cache key. Scan tasks are now sized by the estimated selectivity of their keys; below 10% nothing changes.

Worker CPU in ms, 2 workers of 4 threads. Three alternating rounds on a machine with a load of 100 to 200 on 32 cores, each the least of 3 runs:

| | Neither | A | A and B |
|---|---|---|---|
| q09 | 1,148, 967, 453 | 727, 771, 443 | 325, 371, 281 |
| q10 | 558, 700, 699 | 308, 312, 259 | 277, 296, 259 |
| q13 | 1,002, 944, 958 | 706, 720, 583 | 598, 671, 661 |
| q21 | 404, 521, 504 | 491, 481, 639 | 511, 439, 495 |
| t29 | 1,149, 1,290, 1,230 | 683, 752, 659 | 574, 738, 716 |
| t30 | 805, 753, 831 | 863, 1,033, 758 | 791, 862, 1,015 |
| `lineitem` joined to its 22,567 rows that pass an arithmetic filter | 1,665, 1,454, 1,301 | 1,328, 1,601, 1,376 | 103, 121, 99 |

A does not change the plan of q09, so its column shows the noise. Latencies on that machine say little; the added tasks of q21 and t30
showed no clear gain. Freight q01, q05 and q09 on 10 million rows used no more CPU, in one comparison. Peak traffic was not measured.

## Wrong guesses

- The side with the smaller estimate went first. A filter that the estimator does not understand leaves a tie, and the unfiltered
  side went first: 1,600 ms, as before. Now a side of unknown size goes first.
- Offering every shuffle's keys gave q21 two filters with the same keys on one column, and doubled that stage's CPU time (109 to 239 ms).
  A shuffle's filter is now dropped if the stage joins that column to a broadcast with no more keys.

## Not done

- A join's side and distribution still follow estimates. A side that turns out small is shuffled all the same, though the other side then
  is small too. The Bloom filters of a shuffled join already cover most of the cost of a wrong build side.
- q21 takes 16 stages, and deduplicates its correlated keys twice in two stages each.
- An outer join that keeps the rows of a small side still scans the other side twice (t35).
