# The first release on many machines

These are the measurements that preceded `ad3ebeb`, one run each, with the traffic and the checks of [the current ones](../docs/benchmarks-scale.md).
With 40 large workers, one worker lost 38% of its time to other tenants, and a coordinator and three client hosts up to 59%. Sizes in GB are row counts
times 33 bytes. [many-machines.md](many-machines.md) has the bottlenecks.

## Workers of 8 cores

Each worker's host also runs Garage. There are three coordinators of 7 cores, three catalog members and one load balancer.
The windows have warm caches and 150 queries in flight. The second column's records account for 138 of them, because its
clients were stopped before their slowest queries ended.

| | 10 workers | 40 workers | 40, beside the five-minute queries and the history recorder |
|---|---|---|---|
| Commit | `dbb2f81` with `c791aa3`'s delay factor | `c791aa3`, with `18898a4`'s shuffle limit | `c791aa3` |
| Shipments | 1.92 billion (63 GB), seed 14 | 7.68 billion (253 GB), seed 15 | The same |
| Window, s | 75 | 50 | 49 |
| Queries per second | 145.7 | 103.9 | 61.5 |
| Short p50 and p99, s | 0.31 and 0.60 | 0.43 and 0.91 | 0.75 and 1.41 |
| Long p50 and p99, s | 5.6 and 58 | 7.0; the slowest had not ended | 16 and 26 |
| Short queries with a retry | 0 | 0 | 0 |
| Socket traffic of the whole phase, Mbit/s up and down | 210 and 33 | 192 and 107 | 103 and 61 |
| Worker: mean cores, peak MiB | 5.9, 15,361 | 5.6, 15,528 | 5.5, 12,633 |
| Coordinator | 0.98, 1,364 | 1.56, 1,152 | 1.38, 1,901 |
| Catalog member | 0.14, 108 | 0.17, 133 | 0.20, 119 |
| Load balancer | 0.12, 18 | 0.13, 18 | 0.08, 18 |
| Garage | 0.01, 273 | 0.01, 240 | 0.17, 234 |
| Answers checked by totals, and whole | 19,874 and 10, all correct | 28,837 and 37 in both columns, all correct | |

The data grows in step, so the throughput per worker of 40 is **71%** of that of 10. The long p99 is q08's: the busiest
session's 9 MB uploads exceed its uplink. All runs on this page had the proxy inside the client process, which can
[overstate q08's latency](final-promise-check.md#proxies-in-separate-processes) and hold query slots.

Forty hosts generated and loaded the data in 7 minutes, through 10 further coordinators.
Ten concurrent q01 with new plans used 13 Mbit/s up and 1 down, which is 0.14% of a 10 Gbit/s link.

With 4 queries in flight on the 40 workers, 314 short queries had a p50 of 0.18 s and a p99 of 1.36 s. That p99 is inflated,
because three workers had just restarted. The 209 without a cache miss had a p99 of 0.55 s. Against this lower figure, the
peak's p99 is **2.6x** beside the five-minute queries and 1.6x without them.

### Faults at peak

The faults followed the third column's window, 15 to 40 s apart. [guarantees.md](../docs/guarantees.md) has the history checker's results.

| Fault | p99 of the short queries in flight in the next 10 s | Over 1.41 s | Failed queries |
|---|---|---|---|
| Worker killed | 2.07 s | **1.5x** | 0 |
| Worker paused for 15 s | 2.42 s | **1.7x** | 0 |
| Coordinator killed | 2.36 s | | 0 |
| Coordinator paused for 15 s | 18.4 s | | 0 |
| Catalog leader killed | 3.60 s | | 0 |
| Catalog leader paused for 15 s | 2.47 s | | 0 |
| Coordinator cut off from the catalog for 18 s | 20.1 s | | 0 |
| 300 ms of delay on a catalog member | 1.15 s | | 0 |
| Three workers and a coordinator killed at once | Over 1% failed | | 116, with the retryable `WORKERS_CRASHED` |
| A worker's outgoing packets dropped for 10 s, while those three were down | 13.6 s | | 0 |

One five-minute query (`--scenario-count 200`) gave the right answer after 180 s. The other two were among the 116, after
280 s. An [earlier run](many-machines.md#40-workers-of-4-cores-77-billion-rows) without that fault completed all three.

## Workers of one core

Both clusters have 24 coordinators, 60 Garage nodes, three catalog members and four load balancers of one core each, and four
client hosts of 8 cores. `large_query_delay_factor` was 6, the default at these commits.

| | 40 workers | 905 workers (1,000 machines) |
|---|---|---|
| Commit | `1c47a51` | `a69b0de` |
| Shipments | 200 million, seed 12 | 4.525 billion (149 GB), seed 13 |
| Window with 150 queries in flight, s | 40 | 99 |
| Queries per second | 110.3 | 60.0, which is **54%** |
| Short p50 and p99, s | 0.89 and 2.2 | 1.8 and 5.5 |
| Long p50 and p99, s | 3.1 and 17 | 4.8 and 25 |
| Short queries with a retry | 0.5% | 1.7% |
| Mean bytes down: q01, q02, q04 | 410, 1,343, 38,000 | 424, 1,417, 816,000 |
| Worker: mean cores, peak MiB, most connections | 0.53, 1,427, 156 | 0.33, 1,456, 379 (105 sampled) |
| Coordinator | 0.17, 498, 110 | 0.24, 980, 1,097 |
| Catalog member | 0.29, 120, 81 | 0.27, 175, 519 |
| Answers checked by totals, and whole | 13,721 and 10, all correct | 11,334 and 10, all correct |

Downloads do not grow with the worker count; q04's result grows with the table.

| Event | Result |
|---|---|
| 800 workers start at once | The 45 sampled were ready in 2 to 6 s. |
| 150 queries on empty caches | No failure. Throughput was near zero for 120 s, and full after 180 s. One coordinator's machine was unreachable for part of that time, for an unknown reason. |
| 45 workers killed at once | No failure. The short p99 was 6.1 s in the next 10 s, and 6.4 s before. |
| 1,500 in flight on 200 machines (105 workers, 200 million rows) | 155 queries per second, a short p99 of 11.7 s and no failure |
| 1,500 in flight on 1,000 machines | **Collapse:** 984 of 1,580 requests, and 32 left from the earlier phase, failed with retryable errors. One Garage machine was lost meanwhile. |
