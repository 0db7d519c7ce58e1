# Shortest expected service first

**Problem.** On the dense slice 1/64 the short p99 at peak was 118 s, over 90% of it in queues, and ad hoc traffic collapsed at 10 arrivals per second.
[The earlier rule](measured-service.md) ran all queries below a moving threshold in arrival order, recognized a large query only after it had started
tasks, and charged CPU time only. [The manual](../docs/workers.md#scheduling) has the rules that replace it.

## Reproduction and first measurement

An idle machine of 32 cores, three alternating runs of each version. The three loads ran at once on separate cores. The dense answers were not checked;
`bench.contention` compares those of its other traffic with their first result. **The new version here is the first one**, before the corrections below.

```sh
python -m bench.scale local --slice 16000 --no-views --session-count 100 --ramp-up 45 --duration 20 --phases peak
python -m bench.scale local --slice 16000 --no-views --session-count 100 --disk-cache-gb 0.25 --ramp-up 15 --duration 30 --timeout 20 --adhoc-rates 50 --phases adhoc
python -m bench.contention --duration 10 --ramp-up-seconds 4
```

| | Earlier rule | First new version |
|---|---|---|
| A query of 28 ms beside 150 that are 20 times as large: p50, ms | 259, 295, 310 | 33, 33, 32 |
| The same: p99, ms | 8,680, 8,973, 8,922 | 74, 50, 50 |
| The same: the others' completions per second; evicted CPU seconds | 0; 11 | 2.4, 1.4, 0.4; 0 to 1 |
| Beside one user's 150 small queries: p99, ms | 222, 329, 264 | 58, 279, 63 |
| Beside 30 scans of a column that fits in no cache: p50, ms | 977, 993, 1,098 | 65, 174, 76 |
| The same: p99, ms | 1,473, 1,428, 1,598 | 1,287, **2,185**, 1,761 |
| The same: scans per second | 15, 18, 14 | **12, 12, 12** |
| Ad hoc at 50 arrivals per second: answers per second | 20, 20, 18 | 36, 42, 41 |
| The same: dashboards that timed out, % | 54, 55, 59 | 13, 9, 10 |
| Freight at peak: queries per second | 46, 43, 47 | 50, 46, 49 |
| The same: short p50, s | 2.0, 2.2, 2.6 | 0.21, 0.26, 0.20 |
| The same: short p99, s | 3.8, 4.6, 5.0 | **12.4, 9.0, 9.2** |

Most freight windows were not valid, with either version. The tail beside cold scans is not explained. The probe's own column may be evicted, or its loads
may wait for started ones; downloads and transcoding also run outside the CPU slots. The scans probably share fewer loads when they run in turn.

## Corrections

**Remaining service made queries drift.** The first version classed a query by `max(|expected - attained|, attained / 2)`. The oldest query of a class then
left it halfway, the class's share started the next, and half-finished queries filled the started tasks. That is our explanation of the 0.4 completions per second. The size
now never falls. Within a class the oldest query runs first, so it is the one with the least remaining service anyway.

**Shares by query count moved the queue into small classes.** In a closed loop the queue forms in the class with the worst ratio of share to demand. On this slice
q08 is only 7 times q02, so both are short, and 55% by count served q08 too well. Strict priority is no remedy: beside two dozen sessions that repeat smaller queries,
`test_short_query_gets_memory.py` needs a query of the same size as q08 to finish within 15 s, and it timed out with a share of 35% on a busy machine.
What differs is the size relative to the other queries.

These are p99s in seconds from `RunQueue` alone in virtual time, with one slot, one seed and a cost deviation of 0.4.

| Share | Weight of a short class | Costs of the slice 1/16,000 | Costs of the slice 1/64 | The test's sessions; 1.6 times slower |
|---|---|---|---|---|
| 55% | Queries, up to 8 | 3.39 | 0.45 | 6.2; 13.7 |
| 35% | The same | 0.38 | 0.49 | 8.7; 21.5 |
| 20% | The same | 0.11 | 0.50 | 14.3; 35.6 |
| 55% | The same, times 4 means / size if that is below 1 | 0.27 | 0.45 | 5.0; 12.4 |
| 55% | With 2 means | 0.17 | 0.46 | 6.2; 17.3 |
| 55% | With 3 means, and the factor squared | 0.11 | 0.43 | 5.5; 19.9 |
| 70% | Queries, up to 16, with 4 means | 0.80 | 0.43 | 5.5; 9.6 |
| **70%** | **The same, and the factor squared** | **0.29** | **0.43** | **5.2; 9.1** |

On a busy machine the real test also timed out with the first row's rule.

A third correction followed from the simulator. With a cost deviation of 0.5, queries that exceeded their expectation moved into the class with the queue, and held their started
tasks there: 9 to 14% of the CPU time was evicted, and the short p99 was 22 to 58 s. A query now keeps its class up to three times its expectation. In `RunQueue` alone,
that lowered the p99 from 1.95 to 0.45 s. At a deviation of 0.8 it was 1 to 3 s with any tolerance.

## Expected against attained service

`scheduler_simulator --dense --workers 8 --task-seconds 0.001 --window-seconds 300 --windows 6`, one seed. It has the measured CPU costs of the slice 1/64, but
no shuffles, disks or memory, and it did not reproduce the measured p99 of 118 s. It counts the queries that end in a window.

| Order | Short p99 in the first three windows, s | In the last three | Their long p99, s | Their queries/s | Evicted, % |
|---|---|---|---|---|---|
| Earlier rule, with a simulator that did not evict | 22, 19, 19 | 11, 11, 14 | 911 to 1,067 | 9.5 to 10.6 | |
| Least attained service | 99, 6.8, 3.3 | 15, 3.7, 2.3 | 953 to 1,540 | 9.5 to 10.1 | 0.4 to 0.8 |
| **Least expected service** | 112, 16, 5.9 | **0.44, 0.39, 0.50** | 569 to 690 | 9.4 to 9.9 | 0 |
| The same with `--cost-deviation 0.7` | 183, 173, 3.7 | 9.2, 12, 1.9 | 671 to 684 | 9.8 to 10.9 | 0 |

With the costs of the slice 1/16,000 and two workers, the simulator matches the earlier rule's measurement: 47 to 53 queries per second, and a short p99 of 3.4 to 5.7 s.
In windows of 45 s, the final rule has 6.3, 2.9 and then 0.35 to 0.55 s. With a deviation of 0.5 it has 5.2, 3.0, 2.2 and then 0.7 to 1.2 s, and evicts up to 8% in the first 4 minutes.
[The measured figures](#the-final-rule-on-an-idle-machine) follow.

The history wins in the steady state if a shape's cost per row varies little. Least attained service remains as the behaviour of unknown shapes, and behind
`SET splitplan_disabled_passes = 'hash_plan_shape'` and `--cost-history false`.

**The first minutes are worse.** The 150 queries in flight have a mean latency of over 10 s under any order. Only 2% of the arrivals are q09 or q10, so it takes
some 15 minutes until they make up the 150. Until then the largest short queries wait, and arrival order would have the lower p99. Only cheaper queries shorten that time.

## The final rule on an idle machine

`6fb4b1f8` against `09c298ce` on an idle AMD EPYC virtual machine of 32 cores, three alternating runs of each, all with the benchmark of `09c298ce`.
The slice 1/8000 has 48.6 million rows, and ran on four workers of one thread with 150 queries in flight. Each version kept its directory, so the new version's
automatic views carried over between runs. **The freight figures compare whole versions, and do not isolate the scheduler.**

```sh
# Cores 0 to 19. For 09c298ce, settings.json sets maintenance.automatic_views.scan_overhead_value_count to 16000; for 6fb4b1f8 it is empty.
python -m bench.scale local --installation BUILD --directory DATA --settings settings.json --slice 8000 --workers 4 --seed 7151 \
    --session-count 100 --skip-check --phases peak --ramp-up 120 --duration 45
# Cores 26 to 31, during that ramp-up
SPLITPLAN_BUILD_DIRECTORY=BUILD python -m bench.contention --duration 10 --ramp-up-seconds 4
```

**The freight answers were not checked.** `bench.scale check` ran for each window, five times on six other cores during the next run's ramp-up and once on all cores.
It exceeded the timeout of 125 s that we had set every time, without reporting a wrong answer. No request failed in any window.

| Runs 1, 2 and 3 | `6fb4b1f8` | `09c298ce` |
|---|---|---|
| Freight at peak: queries per second | 55.6, 64.6, 56.2 | 67.1, 110, 99.1 |
| Valid window | No (q08), yes, yes | No (q09), yes, yes |
| Short p50, s | 0.75, 0.67, 1.02 | 0.19, 0.13, 0.12 |
| Short p99, s | 1.82, 1.86, 3.56 | 0.66, 0.48, 0.50 |
| Long p50, s | 1.8, 1.8, 3.6 | 0.41, 0.16, 0.16 |
| Long p99, s | 64, 74, 72 | **120**, 70, **96** |
| q08's p50, s | 32, 34, 48 | 28, 21, 16 |
| q08's p99, s | 79, 76, 87 | **121**, 71, **104** |
| q09's p99, s | 51, 58, 53 | 28, **61, 83** |
| Requests with a retry | 0, 0, 129 | 0, 0, 0 |
| Typical short query: latency / `queueing`, ms | 749 / 676, 670 / 605, 1,022 / 949 | 189 / 151, 128 / 94, 116 / 81 |
| Slowest 1% of the short queries: the same | 1,937 / 1,816, 2,097 / 1,990, 4,021 / 3,910 | 866 / 781, 569 / 486, 581 / 465 |
| A query of 28 ms beside 150 that are 20 times as large: p50, ms | 281, 350, 351 | 31, 27, 28 |
| The same: p99, ms | 9,481, 9,049, 8,506 | 132, 35, 36 |
| The same: the others' completions per second | 0, 0, 0 | 2.5, 3.1, 3.0 |
| Beside one user's 150 small queries: p99, ms | 248, 220, 186 | **296**, 45, 48 |
| Beside 30 scans of a column that fits in no cache: p50, ms | 130, 1,205, 1,091 | 44, 45, 48 |
| The same: p99, ms | 1,711, 1,658, 1,535 | 227, 143, 184 |
| The same: scans per second | 11.9, 14.5, 14.8 | **7.7, 9.3, 9.2** |

The contention rows have 3 to 79 probes each, so their p99 is the maximum.

The slowest short queries still spend 80 to 90% of their latency in the workers' queues. In the first run 96% of them were q04, and their stages' last tasks waited
312 ms to start and were suspended for 463 ms. In the other two, at least 90% were q02, with 369 to 384 ms and 93 to 99 ms. I/O took at most 24 ms, and CPU time 20 ms.
q10's p50 fell from 1.2 to 0.1 s after the first run, probably because more views existed; we did not list them.

The first version's short p99 of 9 to 12 s did not recur, but that run had no views, half the rows and workers, and a ramp-up of 45 s. These runs do not measure the first two minutes.
The long p99 and the throughput of cold scans are worse than with the earlier rule.

## Decisions without a measurement

- **Eviction remains as a last resort.** An unknown query starts as short, so 80 endless ones take every started task before they are recognized. Without eviction a short query would wait for one to end.
- **A lower quartile, not a mean.** An estimate that is too low corrects itself as the query runs. One that is too high waits behind every long query.
- **Long classes are 8 times as wide as their lower bound**, and not one queue. In one queue, a five-minute query would hold up every q10, and with them every session.
