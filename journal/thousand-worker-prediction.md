# A prediction for 1,000 workers

The real cluster of 905 workers reached 54% of the throughput of 40, with workers 33% busy. The hypothesis is that each query waits for the slowest of many unequal machines.

Each row is one seed of `scheduler_simulator --coordinators 24 --windows 2 --window-seconds 10`, second window. Unequal means `--slow-host-share 0.05 --steal-share 0.02`.
The windows are too short for long queries to reach a steady state, and the simulator was not calibrated on 200 machines.

| Queries per second, short p99 and busy share | 40 workers | 1,000 workers |
|---|---|---|
| Equal hosts, hedging | 136, 0.9 s, 84% | 153, 0.7 s, 81% |
| Unequal, hedging | 132, 2.1 s, 83% | 118, 3.4 s, 61% |
| Unequal, tied requests | 129, 3.9 s, 84% | 140, 2.7 s, 76% |
| Unequal, only first choices cached at the start | 131, 2.1 s, 83% | 120, 3.6 s, 63% |
| Unequal, a fifth as many row groups at five times the cost | 110, 6.7 s, 54% | 101, 5.6 s, 31% |
| Unequal, 1,500 in flight | | 127, 20 s, 63%, no error |

- Unequal hosts cost 1,000 workers 23% and 40 workers 3%. That supports the hypothesis, but gives a ratio of 90%, so it explains only part of the measured 54%.
- Hedging never fires there: a host that is three times slower answers probes and finishes tasks, and one coordinator sees too few of them to eject it.
- Tied requests gain 19% on 1,000 workers and double the p99 on 40. The model [favors them](scheduler-core.md#hedging-after-a-delay-or-tied-requests), and they remain in the simulator only.
- We expected coarser placement, with which a query touches fewer workers, to win. It lost, probably because the newest row groups then load a few workers. Narrower scans
  would need more copies of hot data, so the product's placement is unchanged.

**Prediction.** A real run has a ratio between the measured 54% and the simulated 90%, and keeps its throughput with 1,500 in flight, at a short p99 of 20 to 30 s. The simulator
has no shuffles, merges or connection costs, so the second claim is the weaker.
