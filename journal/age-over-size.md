# Age over the cube of size

**Problem.** With [size classes](shortest-expected-service.md), the short p99 on [ten workers](time-at-0a57eda3.md) was 63 s. About 1% of the cheap queries waited as long as q09,
and q02 and q06 had medians of 12 to 14 s. CI also failed once in `test_short_queries_beside_queries_without_state_control`. [The manual](../docs/workers.md#scheduling) has the new rules.

## Causes

- **A class boundary was a cliff.** In that test on a busy machine, the 0.19 s rollup waited at most 4.7 s, and a query of 0.20 s waited 22 s. A slower machine moves the rollup across.
  Likewise a q03 that was charged for a cache fill, or ran its last stage as one task, fell into the class with the backlog and waited behind all of it.
- **The shares decided where the queue formed.** By Little's law, 150 queries in flight wait somewhere, and they gather wherever a class gets less than it needs. q08 was in a short class
  whose share covered its demand. So only q09 gathered, at 1% of the arrivals less what its own share served, and until then q02 and q06 held the sessions.

## What Little's law allows

At X queries per second, with the waiting on a fraction f of the arrivals, each of those waits 150 / (f X) s, and the loop needs about as long to get there. For q09 alone that is
15,000 / X: 300 s at 50 per second. No order improves either figure. Only a second expensive query does: with q08, f is 4%.

Until then the short queries hold the sessions. If the smallest ones never wait, q02 and q06 wait about 150 times their own size. Arrival order would have half to a third of that p99 in the first minutes,
but would make a query of 15 ms wait 45 s behind 150 of 0.3 s. We kept the first.

## The options

| Order | Why not |
|---|---|
| Strictly the smallest first | Of the nearly equal estimates for q02, the largest would take all the waiting. Sessions that repeat small queries would starve all others |
| A deadline of start + k × size | No k fits: 150 queries of 0.3 s need k above 150, and a backlog of q09 that gets a third of the CPU needs 450 |
| One first-in, first-out class above a threshold | The best long p99, but a cliff again |
| **Age over a power of size** | Chosen. It has no unit and no threshold, and a query that is twice as large as expected waits 8 times as long as it would have, not as long as the backlog |

The first three were rejected on paper. Three rules complete the fourth:

- **Deferral.** q08 is only 3.4 times q02, so q02 would wait 1/39 as long as q08, which is 5 s. A query far above the 95th percentile of the arrivals therefore counts 8 times.
- **Routine queries.** To a worker, the test's sessions look like the freight mix: nearly all arrivals are small. But there each *user* always sends one size, so deferring the larger ones starves users
  and drains no backlog. A query that is usual for its user gets that user's fair share.
- **A lane's query runs whenever it is within twice the size of the best one.** That restores arrival order among similar queries, and leaves the lane in debt when a far smaller query arrives.

## In the simulator

`scheduler_simulator --workers 8 --task-seconds 0.0005 --cost-deviation 0.4 --window-seconds 60 --windows 12`, with the costs per worker of the slice 1/64 on 40 workers: `--dense 1.5 50 4.7 12 1.8 45 2 170 2500 4`.
One seed. It starts without a cost history, counts the queries that end in a window, and has no cache fills, memory or shuffles, so it lacks the charges that demoted q03. The earlier simulator gave each query a user of its own.

| Costs | Order | Short p99 in minutes 1 to 5, s | In minutes 9 to 12 | Long p99 in minute 12, s |
|---|---|---|---|---|
| Measured | Classes | 37, 92, 2.8, 200, 1.6 | 0.33 to 0.58 | 545 |
| | New | 35, 17, 4.1, 0.42, 0.41 | 0.23 to 0.25 | 518 |
| q09 at a fifth; q02, q06 and q08 at half | Classes | 28, 0.71, 0.69, 0.59, 0.37 | 0.17 to 0.18 | 387 |
| | New | 14, **2.4**, 0.19, 0.15, 0.15 | 0.15 to 0.17 | 255 |
| The same, but q08 at 8 ms | Classes | 5.9, 2.5, 46, 0.28, 0.49 | 0.22 to 0.28 | 310 |
| | New | **16, 13**, 3.0, 0.90, 0.17 | 0.15 to 0.18 | 249 |

With the measured costs, evictions still discard 10 to 17% of the CPU time in the first five minutes, until each coordinator has seen two q09 finish.

- An exponent of 2 lowered the p99 of minutes 2 and 3 from 9.1 and 4.4 s to 7.0 and 3.5 s. We kept 3, with which a query of a quarter the size overtakes a backlog of 45 s.
- Raising an unknown query's size in steps of 4 was a wrong guess: unknown q09 then lost to q08, finished later and stayed unknown.
- Taking an unknown query's size to be its attained service made a query of 70 ms time out behind 80 endless ones, which were never large enough to evict.
- With q09 at 120 ms, a fixed share of 10% served nearly half of its demand. Scaling the share of a backlog by its size lowered the p99 of minutes 2 and 3 from 2.5 and 1.0 s to 1.4 and 0.24 s.

## On one machine

The machine was shared, at a load average of 50 to 135, and **each column is one run**, so only large differences count.

```sh
python -m bench.scale local --slice 8000 --workers 2 --seed 9173 --session-count 100 --client-process-count 3 --skip-check --phases peak --ramp-up 200 --duration 60 --timeout 200
python -m bench.contention --duration 10 --ramp-up-seconds 4
```

The first command had `scan_overhead_value_count` = 16,000. Its answers were not checked, and the thirds of neither window agreed. The run with classes came second, on the same data,
with the views built and beside a full build and test run. The contention runs were simultaneous, and their first column is from before several other changes.

| | Classes | New |
|---|---|---|
| Peak: queries per second | 62 | 84 |
| Short p50 and p99, s | 0.23, 1.31 | 0.075, 0.38 |
| Long p99, s | 58 | 67 |
| A query of 38 ms beside 150 that are 20 times as large: p50 and p99, ms | 41, 63 | 38, 72 |
| Beside one user's 150 small queries | 439, 1,187 | 98, 629 |
| Beside 30 cold scans | 54, 293 | **80, 609** |
| Cold scans per second | 6.6 | 8.3 |

In the test that had failed, the slowest short query took 5.0 to 5.6 s in four runs and 9.0 s in a fifth beside a full build and test run, against 4.8 s in one run with classes. What changed is that its neighbours in size take as long, instead of 22 s.

## Open: cold caches

On 40 workers with cold caches, 100 answers took about 320 s. A query ends only when its slowest worker has its columns, and all 150 queries are charged alike for waiting, so
the workers fill the columns of all of them side by side. The loads from the object store need an order that does not change while they run and that all workers share: by the bytes
that the query scans, which the coordinator knows, and then by age. That is not built. In the first seconds, 4,100 tasks of busy workers were also hedged as stalled, because those hedges have no budget.
