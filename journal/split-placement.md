# Placing row groups on workers

**Problem.** A cold scan is far slower than a warm one (q01 over 12.6 million rows: 910 ms against 76 ms), so placement
must be stable. But most queries read the same few months, and the worker with the largest share bounds throughput.

Largest load over the mean, from a simulation of 200 random placements with 4 row groups per segment:

| Workers, row groups | Hash each segment | Hash each row group | Row group, two choices with a bound | Moved to the second choice |
|---|---|---|---|---|
| 4, 32 | 1.77 | 1.36 | 1.01 | 13% |
| 10, 240 | 1.68 | 1.32 | 1.04 | 7% |
| 40, 960 | 1.97 | 1.46 | 1.04 | 8% |

**Choice.** Row groups with two choices. Ordinary bounded-load hashing continues down the ranking, so each date range
can send a row group to yet another cold worker. Stopping at the second choice bounds the copies at two, and that worker
is also the one that takes over after a failure.

**Cost.** A scan of one segment now calls up to four workers, at about 0.4 ms of coordinator CPU and 2 ms of worker CPU
each. Not built: pairing workers so that either serves both shares, which would halve the fan-out of small scans and
double the memory for hot columns.

## Shares by backlog

With equal shares, one machine that was 30% slower bounded a cluster of 10. Later, on 129 one-core machines, every query
waited for the few workers that were compacting. Each task result now reports how many other calls its worker holds. A
worker's share is the cube root of (mean backlog + 4) / (its backlog + 4), between 0.3 and 1.25, with backlogs averaged
over 2 s. The controller is proportional only: many coordinators act on the same delayed signal, and an integral term
would oscillate.

Shares alone do not move a small scan, which is within the absolute margin, so a worker with half a share also starts
with a load of 2 million rows. Row groups still move only to their second choice. A relay with three times the backlog
of the next worker in its group passes its column to that worker. The gains were not measured separately.

## A higher gain

The cube root was too weak. On 10 machines, a timeline of each query's stages showed one worker answering last in all 30
sampled scans, short ones 0.9 s after the start, while the others were about 60% busy. To lose half its share, a worker needed
eight times the mean backlog, which is nearly every query in flight.

Shares are now the plain ratio, between 0.05 and 1.5, and shuffle partitions follow them too. Throughput rose from 72 to 87
queries per second (one round each). Two workers still answered last in 90% of the queries. With backlogs averaged over
0.25 s instead of 2 s, among [other changes](many-machines.md#10-workers-of-8-cores-second-series), six workers were last about
equally often. The price is that both copies of most columns end up in memory: a
worker with 192 million rows grew from 10 to 15 GB. It also made relays change within a query (`large-cluster-stalls.md`).

A restarted worker has no backlog, so it received the largest share with an empty memory cache, and the short p99 went from
0.8 to 4.1 s. It now counts as having 20 times the mean backlog, halving every 5 s. On 40 workers, the p99 after a restart was
1.8 s against 1.4 s.

With few row groups per worker, both choices of a hot row group can be saturated, so small scans may use a third or fourth.
The cache warmer no longer clears its counts when the membership changes. Neither gain was measured by itself.
