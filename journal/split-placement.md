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

With few row groups per worker, both choices of a hot row group can be saturated, so small scans were allowed a third or fourth.
The cache warmer no longer clears its counts when the membership changes; that gain was not measured.

## Cache misses on 905 workers

Three minutes after a cold start, a third of the short queries still had a cache miss (`many-machines.md`).
At `ad3ebeb`, `bench/placement/simulation.cpp` ([since replaced](scheduler-core.md)) runs the product's placement, backlog estimates and cache warmer in virtual time, with 24
coordinators and 150 queries in flight:

```sh
make build TARGETS=placement_simulation
build/bin/placement_simulation --windows 5 --removed-workers 45 --seed 1
```

Its costs are assumptions. A task's fixed 6 ms and the object store's rate were estimated from that run, and in each 10 s a new
5% of the workers is three times slower. It has no relays, shuffles or network. Ranges are over three seeds, and misses are
shares of the short queries that wait for the object store.

| Choices | Warmed | Queries/s, minute 4 | Misses in minute 3, % | In minute 4 | In minute 5, after 45 workers leave | Cached columns, thousands |
|---|---|---|---|---|---|---|
| 2 | 2 | 104 to 129 | 0.0 to 0.4 | 0.0 to 0.1 | | 54 |
| 4, as before | 2 | 141 to 145 | 20 to 22 | 7.6 to 8.7 | | 64 to 65 |
| 3 | 0 | 139 to 144 | 13 to 15 | 5.2 to 7.8 | 7.3 to 11 | 59 |
| 3 | 2 | 140 to 142 | 12 to 15 | 4.9 to 5.6 | | 60 to 61 |
| **3** | **3** | 142 to 145 | 3.0 to 4.7 | 0.0 to 0.1 | 3.1 to 3.3 | 65 |

Later choices cause the misses. A scan has hundreds of row groups, so some pair of choices is usually slow, and it is a new pair
every few seconds. But the third choice is worth 9 to 35% of throughput. The fourth adds at most 3%, which warming the third
recovers, so it was removed. Another 3% of the short queries in minute 4 first read a warmed copy from disk.

The warmer raises throughput by only 1 to 3%. It stays because it removes the misses: after workers leave, the short p99 is 2.6
to 2.7 s against 2.8 to 3.1 s. Its loads have a price in minute 3, where that p99 is 2.3 to 3.8 s against 2.0 to 2.8 s.

**The simulation does not explain the 54%.** Its 905 workers are 77% busy and as fast as its 40, even with the old placement.
The real ones were 33% busy, so the main limit is in something that the model omits.

**A wrong first model.** With a constant 0.2 s per miss and fewer slow workers, under 2% of the queries had a miss in minute 3.

**Packing row groups onto fewer workers** was tried with one seed. A worker gave up its task if each of its row groups had another
choice that already had one, up to 6 million rows. Tasks fell by a fifth to a quarter, but throughput on 905 workers rose by
at most 4%, because the busiest workers keep theirs, and misses rose from 22 to 28%. It was not adopted.

**The coordinator's own code is not its cost.** With 905 worker names on 8 processes of one loaded machine, and 390 tasks per
short query, the kernel had 35% of a coordinator's samples, gRPC 28%, libc 14% and our code 11%. `RankWorkers` had 1.0% and
`CreateTasks` 0.35%, after its quadratic search was removed; that gain was not measured.
