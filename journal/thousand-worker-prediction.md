# Predicting 1,000 nodes

At `ad3ebeb`, 905 workers reached 54% of the throughput of 40, and were 33% busy. The hypothesis is that each query waits for the slowest of many unequal machines.

## Before calibration

Each cell is one seed of `scheduler_simulator --coordinators 24 --windows 2 --window-seconds 10`, second window. Unequal means `--slow-host-share 0.05 --steal-share 0.02`.

| Queries per second, short p99 and busy share | 40 workers | 1,000 workers |
|---|---|---|
| Equal hosts, hedging | 136, 0.9 s, 84% | 153, 0.7 s, 81% |
| Unequal, hedging | 132, 2.1 s, 83% | 118, 3.4 s, 61% |
| Unequal, tied requests | 129, 3.9 s, 84% | 140, 2.7 s, 76% |
| Unequal, only first choices cached at the start | 131, 2.1 s, 83% | 120, 3.6 s, 63% |
| Unequal, a fifth as many row groups at five times the cost | 110, 6.7 s, 54% | 101, 5.6 s, 31% |
| Unequal, 1,500 in flight | | 127, 20 s, 63%, no error |

That gave a ratio of 90%, and so explained only part of the miss. Tied requests gained 19%, but the model [favors them](scheduler-core.md#hedging-after-a-delay-or-tied-requests):
their extra calls are free, whereas [calls proved to be half of a real worker's load](scaling-limits.md). We expected coarser row groups to win. They lost, probably because
the newest ones then load a few workers.

## Calibration on 205 machines

The model gained a cost for relaying and a wider spread of machine speeds. We raised the costs once, until the old placement on 140 workers was near its measured throughput.

```sh
build/bin/scheduler_simulator --task-seconds 0.008 --relay-seconds 0.003 --message-seconds 0.0003 --network-seconds 0.002 \
    --slowdown-deviation 0.35 --steal-share 0.02 --slow-host-share 0.02 --windows 3 --window-seconds 7 --coordinators 24 --workers 140
```

| Queries per second, one seed or run | Measured | Simulated |
|---|---|---|
| 140 workers, old placement | 99 | 106 |
| 140 workers, packed scans | 128 | 133 |
| About 900 workers, old placement | 60, on other machines and with `ad3ebeb`'s scheduler | 81 |

## Prediction

With 20 coordinators and seeds 1 to 3, the model gives 131 to 158 queries per second for 40 workers. For 920 it gives 103 to 114 with 4 relay columns per coordinator, and 118 to 123
with 12 columns and a faster reaction to silence; the product's settings are in between. That is a ratio of about 80%.

The model has no shuffles, merges or connection costs, and overestimated 900 workers by a third. **We therefore predict 90 to 115 queries per second on 920 workers, a ratio
of 70 to 85%, and a short p50 near 1 s.** With 1,500 in flight we predict no less throughput, a short p50 of about 10 s and a few percent of `OVERLOADED`, as measured on 205 machines.

## Outcome

Only 500 machines were available, so **the prediction for 920 workers is untested**. We found later that its figures for 40 workers and for 4 columns came from a build with earlier constants.

| 422 workers | Measured |
|---|---|
| Queries per second, and ratio to 40 workers | 108 and 81%, within the range predicted for 920 |
| Short p50 | 0.93 s |
| 1,500 in flight | 166 per second, a short p50 of 3.3 s and 0.2% `OVERLOADED`, all better than predicted |

The profiles support the hypothesis: queueing accounts for the whole difference in latency, and hosts that lost much time to other tenants were last most often.
With `--stalling-host-share 0.05` and the [correction for such hosts](scaling-limits.md#hosts-that-stall), seeds 1 and 2 give 135 and 173 queries per second for 40 workers,
119 and 122 for 422 (116 measured), and 117 and 119 for 920. The model thus expects little further loss from 422 to 920, but it omits the shuffles and merges that grow there.
