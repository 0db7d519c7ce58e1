# Priority by measured service

**Problem.** [Accumulating priority](traffic-scheduling.md#accumulating-priority) took a query's size from its row estimate, with a step
that was fitted to the freight queries. A `max` or top-k over a whole table was classed as large, and a slow plan over few rows as small.
On the tuning half of the varied benchmark, `ad3ebeb` had a short p99 of 10.4 to 11.2 s at peak, as long as its long p99.

The formula stays: a query's priority is its age divided by a delay factor. The factor now depends only on the CPU time that the query
has used. A worker adds its own measurements to the total that the coordinator sends with each call. It reads the thread's CPU clock,
because elapsed time would demote a short query whose thread the kernel had descheduled; that gain was not measured.

M is the mean latency, which in a closed loop is 150 queries divided by the throughput, under any policy.

## What a query is compared with

| Reference | Outcome |
|---|---|
| The 90th percentile of the queries that ended in the last 10 s | Fits freight, where a tenth are long. In the varied mix a fifth are, so it lies among the long queries and most of them stay typical. Rejected by calculation. |
| Their mean | Twice the mean separates short from long queries in both mixes. But it oscillated in the simulator: while large queries wait, none ends, so the mean falls and they wait longer. In one mix the short p99 moved between 4 and 18 s. |
| **A moving average of the service given, per query that arrives** | It does not depend on which queries end. A query counts up to 16 means, so that a runaway does not make all others typical. With it alone, that mix still moved between 7 and 15 s; the rest of the cause is below. |

## Large queries start like any other

This is why a step in attained service was not built earlier. A query is recognized as large only while its tasks run, and each preempted task
keeps a thread and a DuckDB instance. About 120 of the 150 queries in flight are large, and a worker of 4 threads can start 48 tasks.
Without a remedy, a short query waits until a long task ends.

Large and background queries therefore have quotas of started tasks. If no room is left, the least advanced task of a class above its quota
is evicted, and runs again later. Tasks are repeatable anyway, and the eviction also ends a wait for memory.

**A wrong guess: more room is better.** The simulator, which does not evict, had that mix's short p99 at 8.8 s with room for 48 tasks and 2.5 s with 128.
A real cluster agreed at a factor of 20: 12.5 s against 6.3 s, one round each on a machine with a load average of 60 to 100, where M was 11 to 12 s.
So the limit was raised. At a factor of 100 the order reversed (below), and it was lowered again. Preempted tasks probably cost more in memory than
evictions do in repeated work; we did not isolate that.

## The delay factor

Freight's q07 is long but costs little more than q02, so measured service finds 5% of its queries large, where the estimate found 10%. The same
short p99 then needs a higher factor. These are single rounds on 8 server cores, with 4,000 freight or 2,400 varied requests. Both
benchmarks ran at once on one otherwise idle virtual machine, whose CPUs waited 150 to 430 s per 200 s run for the host. Two runs with
more such waiting or with the loading of the data timed out, and gave no figures. **`ad3ebeb` did not run on this machine**, so compare multiples of M.
No query failed or was retried. "Proportional up to" is the service, in means, below which the factor is less than 1.

| Freight: factor | Proportional up to | Room | Queries/s | Short p50, ms | Short p99, ms | Short p99 / M | Long p99 / M |
|---|---|---|---|---|---|---|---|
| `ad3ebeb`, as published | | 48 | 164 | 479 | 615 | 0.67 | 6.9 |
| 12 | 1/4 | 144 | 129 | 739 | 902 | 0.78 | 11 |
| 20 | 1/4 | 144 | 133 | 598 | 811 | 0.72 | 14 |
| 40 | 1/4 | 144 | 122 | 431 | 666 | 0.54 | 17 |
| **100** | **1/4** | 144 | 130 | 269 | 578 | 0.50 | 17 |
| 100 | 1 | 144 | 133 | 175 | 792 | 0.70 | 18 |
| 100 | 1 | **48** | 126 | 173 | 749 | 0.63 | 19 |
| 1,000 | 1 | 144 | 90 | 187 | 1,260 | 0.76 | 18 |

| Varied: factor | Proportional up to | Room | Queries/s | Short p50, ms | Short p99, ms | Long p99, s |
|---|---|---|---|---|---|---|
| `ad3ebeb`, on another machine | | 48 | 45 to 48 | | 10,400 to 11,200 | 11 to 12 |
| 40 | 1 | 144 | 32 | 81 | 579 | 65 |
| **100** | **1/4** | 144 | 30 | 109 | 619 | 69 |
| 100 | 1 | 288 | 26 | 76 | 621 | 65 |
| 100 | 1 | **48** | 34 | 58 | 306 | 54 |
| 1,000 | 1 | 144 | 26 | 77 | 1,044 | 84 |

The chosen values are in bold; their combination was not among these rounds. A step at 1 or 1.5 means instead of 2, and a higher factor for a query
that already has a running task, showed no gain.

**The trade.** The short p99 of the varied mix falls more than tenfold, and long queries pay for it: the freight long p99 is about 2.5 times
its earlier multiple of M, and the varied one about 3.5 times. Little's law forces most of that. If short queries no longer wait, the 5% or 15% that are
large make up nearly all 150 in flight, and average 20 or 7 M. Below saturation there is no queue to reorder. An operator who prefers long queries lowers
`large_query_delay_factor`.

With the chosen values, three scaled-down five-minute queries (`--scenario-count 100`, 20 million rows, 4 cores of a busy machine) ended with right answers after 31 to 38 s
at peak. Each needed 2 CPU seconds. The 5,347 queries beside them had a short p99 of 579 ms, or 0.48 M. The full-size round was not repeated.

Throughput is lower than `ad3ebeb`'s in both tables. The machine explains some of it, since single freight queries also used more CPU time than published.
These rounds cannot tell how much evictions and held memory add.

## Discarded work

`bench.traffic` now reports the evicted CPU time, and on the varied mix it was a fifth of the workers' total. A query became large with its first
tasks half done. Those held their memory until the query's turn, 20 s later. Meanwhile every new task counted as short, and revoked the pool memory of
whichever task had paused before it, only to pause in its turn.

Single rounds of 3,000 requests: tuning half, 5 million rows, 6 cores of a busy machine, two workers of 5 GiB. Each row includes those above it.

| Change | Factor | Evicted for memory, s | Evicted for room, s | Server CPU per query, ms | Short p99, ms | Long p99, s |
|---|---|---|---|---|---|---|
| None | 100 | 49 | 14 | 108 | 365 | 34 |
| A large query lends its turn to started tasks | 100 | 22 | 9 | 87 | 379 | 34 |
| The same | 30 | 19 | 9 | 88 | 994 | 33 |
| Paused tasks are revoked only for a far shorter query | 30 | 8 | 5 | 77 | 1,180 | 28 |
| `ad3ebeb` | | | | 73 | 6,371 | 6.9 |

**A wrong guess: the longest queries starve.** In every round, all large templates had about the same p99, so they ran in arrival order as intended.
Only 5 to 10% of the requests exceed three means, and those fill the 150 sessions, so they take 10 to 20 M. The peer delays all 20% that are labelled long,
and its long p99 is 5 M. A lower factor hardly changes that share. Ordering memory grants by the run queue's priority was therefore not built.

A factor from the Gittins index of the measured distribution of service would put the step into the gap between short and long templates by itself.
It was not built, because freight has no such gap: q02 and q07 cost about the same, and the slowest short queries would get several times the typical factor.

On freight, the waiting large queries are mostly q08, whose uploads fill the memory for batches. Every small output then created a spill file, and the
kernel had 24% of one worker profile, against 9% at `ad3ebeb`. Buffers above 256 KiB now leave a quarter of that memory free. That change's own gain was not measured.

## A threshold that large queries do not inflate

With the step at two means, half of the varied mix's long templates (100 to 200 ms) were typical, because the other half made the mean 90 ms, while
short templates average 9. With views or dense data the opposite happened: the mean was so close to a typical query that q02, q04 and q06 crossed it.
The threshold T now solves T = 4 mean(min(service, T)). It is at least four typical services, and by Markov's inequality fewer than a quarter of the queries exceed it.

Single rounds on the tuning half, 8 server cores. Compare rows of one machine. The idle one varied by a quarter in CPU time per query.

| Machine | Threshold | Factor | Queries/s | Short p50, ms | Short p99, ms | Long p99, s |
|---|---|---|---|---|---|---|
| Idle | 2 means | 100 | 62 | 182 | 398 | 31 |
| Idle | 4 capped means | 100 | 65 | 178 | 348 | 26 |
| Idle | **4 capped means** | **300** | 79 | 81 | 163 | 22 |
| Idle | 4 capped means | 1,000 | 67 | 47 | 308 | 28 |
| Busy | 2 means | 100 | 59 | 275 | 443 | 31 |
| Busy | 3.5 capped means | 100 | 62 | 208 | 324 | 17 |
| Busy | 3.5 capped means | 300 | 71 | 92 | 213 | 19 |
| Busy | 3.5 capped means | 1,000 | 58 | 58 | 163 | 20 |

We chose 4 over 3.5 by calculation, to keep freight's q06 typical on dense data. Task threads at a higher nice value gave 273 ms against 324 in one
pair and 202 against 163 in another, so that was not adopted.

## Priority inversion

Freight could not rank those four settings: its short p99 was 0.85, 1.7, 1.2 and 2.0 s, three to ten times the median, with 12 to 14 s of work evicted for memory.
Our explanation, from reading the code: a delayed q08 keeps its decoded upload, three of which fill a worker's share. Later ones wait for that memory with no service,
so they count as typical and fill the room for started tasks; after 10 s they fall back to DuckDB's join.

A task that waits for an input's memory, or for an index that another query builds, now promotes a holder for one slice whenever it gets a turn itself.
Charging those slices to the waiter was not built, because it would make the waiters large and let them accumulate again. Lending for memory instead
ends after 0.5 s. This change was measured only together with the others: freight then had no evicted work, but its short p99
was still 0.8 to 1.0 s, against 0.3 s at `1687ef5` on another machine. We have not found which change raised it, so the factor of 300 rests on the varied mix alone.

## Not solved

- Service is CPU time only. A scan that mostly waits for storage is demoted late, and holds started tasks meanwhile.
- A short query that exceeds the threshold waits like a long one. That, or a shared index, is probably why t17's p99 was 27 to 31 s in three of four
  rounds on the busy machine; on the idle one it was 0.5 to 1.5 s.
