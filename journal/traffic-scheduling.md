# The worker's run queue under real peak traffic

[Measured service](measured-service.md) has since replaced the row estimate that this entry arrives at.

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
below it, so that became the default at the time. `large_query_delay_factor` sets it.

Background queries first got every twentieth slice. Three of them received 187 CPU seconds in 299 s at peak, which is 8% of
the cores instead of 5%, probably because their slices run past 2 ms between yield points.

The fairness rule changed too. A user is delayed only with more active queries than there are active users, so the
busiest of 400 sessions is not, while a flood from one of two users is.

## On many machines

A short query waits for the longest of its workers' queues. On 10 machines, one round each, with other changes between them:

| R | Queries/s | Short p99, s | Over the unloaded 0.36 s | q10's p99, s |
|---|---|---|---|---|
| 6 | 87 | 1.69 | 4.7x | 7.8 |
| 30, with one worker down | 97 | 0.82 | 2.3x | 9.3 |

At that time no value met both targets: 6 kept the long p99 below the peer's on one machine, and 30 kept the short p99 within
three times the unloaded one on many. So `splitplan deploy` set 30, and a local cluster kept 6.

## One delay factor

The runs from here on have 100 million rows (seed 523), 150 queries in flight, and 2 workers and a coordinator on 4 cores. The
clients shared cores with other jobs at a load average of 100 to 330. Variants alternated. No query failed, and the 1% of the
answers that we sampled were right. Each row is three rounds of 2,000 requests at 48 to 52 per second, so M is 3.0 s.

| R | Short p50, s | Short p99, s | Long p99, s | Median long p99 / M |
|---|---|---|---|---|
| 6 | 1.90, 1.97, 2.03 | 2.78, 2.50, 2.47 | 22.1, 13.9, 14.3 | 4.7 |
| 12 | 1.39, 1.43, 1.38 | 1.69, 1.87, 1.86 | 18.9, 20.4, 18.2 | 6.3 |
| **30** | 0.74, 0.75, 0.75 | 1.75, 1.41, 1.58 | 21.1, 21.9, 22.3 | 7.4 |

A tenth of the queries cannot average more than 10 M, so the step from 12 to 30 costs them little. On the idle machine, M is
0.77 s and the peer's long p99 is 8.0 s. With 30, that projects a long p99 of 5.7 s, or 1.4 times better than the peer's; the peer
did not run here. Every cluster then used 30, [until the peer ran beside it](#from-delay-factor-30-to-12). Without clustering, the long p99 only matched the peer's with 6, and is probably
worse than it now.

## Background time instead of slices

Three five-minute queries lowered the throughput of 40 workers from 86 to 62 queries per second. Their slices in DuckDB's
operators last longer than other queries', so one slice in 20 was far more than 5%. Each background slice now adds a debt of
service that other queries must attain first. Slices on an otherwise idle slot do not accumulate.

A second cause was the time before a query reaches the background. Its age let it overtake all other large queries, so its delay
factor now grows with its service from 16 times the typical one.

Each run lasts until three queries with `--scenario-count 70` end, which take 27 to 33 CPU seconds together.

| Policy | Seconds until the last ends | Their share of the 4 cores, % | Queries/s beside them |
|---|---|---|---|
| One slice in 20 | 43, 73, 71 | 17, 11, 11 | 39, 54, 51 |
| 5% of the time | 138, 123, 133 | 5.8, 6.3, 6.0 | 57, 53, 64 |
| And the growing factor | 104, 201, 241 | 7.2, 3.9, 3.3 | 47, 65, 72 |
| **And 8%**, on a later commit, not alternated | 174, 156, 24 | 4.3, 5.3, 28 | 66, 74, 54 |

The last column overstates the gain, because a longer run repeats more uploads and has a smaller share of drain time. In the very last
run the clients apparently stalled, which left the workers idle: commits took up to 7 s, and the long p50 fell from 14 to 2 s.

With 5%, the benchmark's `--scenario-count 400` on 8 cores projects to about ten minutes on this machine, so the share is 8%. That
still projects to about eight minutes; `--scenario-count 250` should take five.

The run queue alone, in virtual time, separates the gains. It had one slot, a model of the freight mix, background slices of 5 ms and three seeds.

| Policy | Queries/s | Background share, % | Short p99 and maximum, ms |
|---|---|---|---|
| No background queries | 160 to 164 | | 272 and 288 |
| One slice in 20 | 138 to 142 | 13.8 | 320 and 400 |
| 5% of the time | 149 to 153 | 6.8 | 300 and 397 |
| And the growing factor | 152 to 155 | 5.2 | 282 and 302 |

## Selecting without a scan

Priorities cross as queries age, so a heap cannot hold them. Queries with equal delay factors never cross. The queue therefore
rounds factors to 4 significant bits, keeps each class ordered by start time, and compares only the oldest of each class. In the
model above, throughput and the p99 did not change. A slice cost 1.1 to 1.8 µs instead of 3.0 to 4.8 with 150 queries, and 2.0 to 6.1 µs
instead of 6.6 to 11.6 with 500. The cluster at 150 in flight showed no clear gain: 58, 61 and 58 queries per second against 76, 56 and 56.

## From delay factor 30 to 12

We had projected that 30 keeps the long p99 1.4 times better than the peer's. That was wrong. Two sets of three rounds gave 0.97 to
1.13 and 1.09 to 1.24, which we accepted, and then the new seed 7207 missed the required 1.0 by the median. Each row is three peak rounds
with that seed, alternating with the peer.

| Factor | Queries/s, ours | Peer | Short p50, ms | Short p99, ms | Long p99, s | Short p99, peer / ours | Long p99, peer / ours |
|---|---|---|---|---|---|---|---|
| 30, at `c6a024e` | 118, 156, 164 | 22.0, 26.9, 22.2 | 382, 288, 274 | 694, 407, 379 | 12.5, 8.4, 7.6 | 12.8, 16.8, 23.0 | **0.77, 0.90,** 1.34 |
| **12**, at `ca5f275` | 140, 167, 164 | 23.4, 22.4, 23.3 | 512, 455, 479 | 665, 580, 615 | 7.4, 6.0, 6.3 | 13.7, 15.4, 14.0 | 1.39, 1.74, 1.47 |

The two rows ran on different machines and did not alternate. The first machine's virtual CPUs waited 461 s for the host, against 90 s,
which probably explains part of its miss. The third rounds have equal throughput: 12 lowers the long p99 by 17% and raises the
short p99 by 62%. The alternating runs above gave 14% and 18%. We chose 12 because the long p99 had no margin over its
requirement, and the short p99 still has almost three times its own. The unclustered, capped and five-minute runs were not repeated.

A comparison of `ada6220` (factor 6) with `c6a024e`, three alternating runs of two peak rounds, took 93, 104 and 109 s against 87, 98
and 97 s, start-up included. That shows no loss of throughput between them, but it is weak evidence: we printed too much output and
lost the later commit's rates.
