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
| **Deadlines, weight 16, query age** | 25 to 50 | 1,000 | 60.5 | 2,191 | 3,187 | 2,462 | 7,102 |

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

## What remains

Scheduling alone cannot meet both latency targets. The peer's p99 is 8.7 s for short queries and 9.9 s for long ones, so
ours must be below 1.7 s and 9.9 s. That needs a mean latency near 1.6 s, or about 95 queries per second.

A query costs 115 ms of CPU time at peak and 124 ms under steady load, against about 80 ms alone. So concurrency is not
the cause. The likely one is that traffic brings new uploads, and background work, that a single session does not. At
peak the coordinator takes 15 ms. In a profile of the server cores, the kernel had 19% of the samples, not counting idle
time, and the largest function was `UnpackCodes` with 8%. Not tried:

- Decode large uploads inside the CPU scheduler. Today gRPC threads decode them while the slots are all busy.
- Check for stragglers less often than every 25 ms per query; at peak that is 6,000 wake-ups a second.
- Release single-use decoded uploads early. Each worker's resident memory grew to 6 GB over three rounds.
