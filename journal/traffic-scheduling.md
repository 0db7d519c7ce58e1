# The worker's run queue under real peak traffic

**Problem.** [The first policy](worker-scheduling.md) had fixed priority levels, and within a level it alternated between
users. Its simulation predicted a short-query p99 of 31 ms with 150 queries in flight. The first run of `bench.traffic`
measured 10 s, which is no better than the peer's FIFO queue at a third of our throughput.

100 million rows, 8 server cores, 2 workers, 150 in flight. Latencies are in ms. Each row is one round, except the last,
which is the median of three. The machines and their load differ, so only the large differences mean anything.

| Policy | Load average | Requests | Queries/s | Short p50 | Short p99 | q06 p50 | Long p99 |
|---|---|---|---|---|---|---|---|
| Levels | idle machine | 2,000 | 62.9 | 553 | 10,254 | 1,375 | 31,255 |
| Levels | 125 | 2,000 | 48.2 | 773 | 12,937 | 1,633 | 38,201 |
| Deadlines, weight 24 | 55 | 1,500 | 66.2 | 1,782 | 4,056 | 3,324 | 9,834 |
| Deadlines, weight 16, query age | 25 to 50 | 1,000 | 60.5 | 2,191 | 3,187 | 2,462 | 7,102 |

## Why the simulation was wrong

These causes are inferred from the per-query latencies; none was isolated by an experiment.

- By Little's law, 150 queries at 60 per second have a mean latency of 2.5 s under any policy. The simulation ran for
  300 s, until nearly all 150 were starved q10s. A real round does not contain that many long queries, so short ones
  queue too.
- The busiest of the 400 sessions sends 15% of the queries, but alternation gave it one query per round. A p99 that is 18
  times the p50 fits one user's backlog.
- q07 costs about as much CPU time as q06, yet its p50 was 8 times q06's. It probably crossed a level boundary, since
  service is wall time and grows when cores are contended.

## Deadlines

A query's deadline is its start time plus `service_weight` times its attained service per slot. There is no boundary to
cross below 400 ms per slot, and a query is overtaken only for a time proportional to its cost. Fairness became a delay
of 10 ms for each active query of the same user: weaker than alternation, but a burst of 300 queries is still spread
over 3 s.

With the deadline counted from the arrival at each worker, q06 took twice as long as the other short queries: a later
stage could queue a second time. The coordinator now sends the query's age, and a worker remembers an idle query for
10 s instead of 2 s. The weight changed in the same step, so their gains are not separated.

The price is the short p50 in saturation, which rose fourfold.

## Accumulating priority

Deadlines had two faults. Their thresholds were in milliseconds, so a larger table would put ordinary queries in the
background. And they left the short p99 above the mean latency: 3.2 s against 2.5 s.

In a closed loop the mean latency M is fixed. If a tenth of the queries wait R times as long as the others, short ones take
M / (0.9 + 0.1 R). Both p99s are lowest when each class is served in arrival order. The priority `age / factor`, with a
factor of 1 or R, does exactly that and has no time scale.

| Factor | Result |
|---|---|
| Proportional to size (highest response ratio next) | Calculated only: q10 would wait 27 M |
| Infinite for large queries (strict priority) | Calculated only: long queries wait 10 M, which matches the peer only at 8 times its throughput |
| A step in attained service | Not built: q06 and q07 cost the same, and every large query would start and then hold threads |
| **A step in estimated cost, relative to the median** | q01 to q06 are at 0.3 to 1.7 medians and q07 to q10 at 3.9 to 54 |

The step lies between 2 and 4 medians. It was chosen with this workload's date ranges in view, and no other mix was
measured. Attained service only corrects estimates that are far off, and identifies background queries.

Idle machine, 150 in flight, one round per row except the bold one, which is the median of three. The operators became
faster between rows, so compare latencies as multiples of M.

| R | Queries/s | Short p99, ms | Long p99, ms | Short p99 / M | Long p99 / M |
|---|---|---|---|---|---|
| Deadlines (above) | 60.5 | 3,187 | 7,102 | 1.29 | 2.9 |
| 20 | 85 | 825 | 14,607 | 0.47 | 8.3 |
| 20 | 130 | 529 | 9,160 | 0.46 | 8.0 |
| 12 | 99 | 971 | 12,038 | 0.64 | 7.9 |
| **6** | 126 | 1,051 | 6,714 | 0.88 | 5.6 |

We first chose 20, expecting more throughput than we reached. The peer's long p99 is 7.1 to 8.4 s, and of the values tried only 6 stays
below it, so that is the default. `large_query_delay_factor` sets it.

Background queries get every twentieth slice. Three of them received 187 CPU seconds in 299 s at peak, which is 8% of
the cores instead of 5%, probably because their slices run past 2 ms between yield points.

The fairness rule changed too. A user is delayed only with more active queries than there are active users, so the
busiest of 400 sessions is not, while a flood from one of two users is.

## On many machines

A short query waits for the longest of its workers' queues. On 10 machines, one round each, with other changes between them:

| R | Queries/s | Short p99, s | Over the unloaded 0.36 s | q10's p99, s |
|---|---|---|---|---|
| 6 | 87 | 1.69 | 4.7x | 7.8 |
| 30, with one worker down | 97 | 0.82 | 2.3x | 9.3 |

No value that we tried meets both targets: 6 keeps the long p99 below the peer's on one machine, and 30 keeps the short p99
within three times the unloaded one on many. The short p99 is the number that matters, so `splitplan deploy` sets 30. A local
cluster keeps 6. One machine has since become faster, and its long p99 is half the peer's, so a higher value deserves another run there.
