# Where the time goes at `67d2568f`

**Question.** On the slice 1/64 with 40 workers of one core, default settings and a new seed, what are the short p99, the long p99 and the throughput at peak,
how long after the first query on a new table are they reached, and where does the time go? One machine cannot hold 225 GB on 40 workers with their own disks and memory,
and [the run on 10 workers](time-at-0a57eda3.md) had a quarter of the work per query.

**Answer.** All three targets are missed. From 780 to 1,020 s after the first query, the peak had **19.6 queries per second and a short p99 of 25 s, and the long p99 was a miss**:
44 of its 46 q09 reached the timeout of 600 s. The window is invalid. The throughput stayed at 19 to 26 per second from 900 s on. The short p99 fell to 3.3 s after 1,500 s,
but only because q09 took over the slots and timed out. The first 100 answers took 324 s. The workers' CPUs are the limit, and q02 and q09 need three quarters of the mix's CPU time.

**Method.** 8.30 billion shipments in 225 GB, seed 7293. 40 workers of one core and 4 GiB, three hosts of 4 cores with a coordinator and a catalog member, 48 Garage hosts of 2 cores,
TLS. 400 sessions on four hosts, 30 ms away, and a commit every 10 s. The only setting was 600 s of retention, and the timeouts were the defaults. The machines are shared AMD EPYC virtual ones whose
traffic uses their own cores. **Each column is one run**, and all ran in turn on one cluster. The peak was one uninterrupted load of 1,618 s, from the table's first query on empty caches.

- `96d49c27` loaded the table. Workers, coordinators and the catalog were then restarted on `67d2568f`, and the store kept running.
- `perf` sampled single hosts for 3 to 8 s, only outside the windows. Metrics and the list of views were polled throughout. One client host generated reference data at the lowest priority during the first two minutes.
- All 87,043 answers were fresh, and the 84,985 that have a total were right. So were the 92 compared whole, which were drawn throughout the freight loads and include four q09 and answers from all four views.
  The check ran in parts, because of its duration. **No ad hoc answer was compared**, and the phase `lookups` did not run.

## The main job

| | Peak | 18 per second | Only q01, q03, q05 and q07 | The same |
|---|---|---|---|---|
| In flight; start after the first query and window, s | 150; 780, 240 | 17 on average; 1,812, 60 | 150; 1,672, 40 | 1,500; 1,736, 40 |
| **Queries per second** | **19.6** | **17.6** | **520** | **693** |
| In thirds | 12.3, 20.5, 26.0 | 17.6, 17.3, 17.8 | 463, 530, 569 | 664, 732, 683 |
| The limit without views, by disks and by CPU; with views, by CPU | 19, 190; 380 | | | |
| Valid | **No**: thirds, q09 | **No**: q09 | **No**: thirds | Yes |
| Short p50 and **p99**, s | 0.64 and **25** | 0.18 and **2.6** | 0.22 and **1.0** | 1.8 and **5.8** |
| Long p50 and **p99**, s | 4.8 and **a miss** | 0.29 and **82** | 0.34 and 1.3 | 2.2 and 6.1 |
| Requests; timeouts; with a retry | 4,699; 44; 67 | 1,066; 0; 0 | 20,817; 0; 31 | 27,457; 0; 151 |
| Typical short query: queueing, ms | 723 of 1,019 | 85 of 206 | 159 of 220 | 1,233 of 1,769 |
| Its CPU, I/O, pin, planning and client, ms | 35, 117, 2, 7, 101 | 12, 34, 2, 7, 59 | 5, 4, 0, 7, 44 | 4, 2, 12, 199, 242 |
| Half, 90% and the last of its workers had finished, s | 0.17, 0.47, 0.81 | 0.05, 0.08, 0.11 | 0.09, 0.13, 0.15 | 0.80, 0.95, 1.07 |
| Slowest 1% of short answers: queueing, s | 39.2 of 39.8 | 2.5 of 2.9 | 1.1 of 1.2 | 1.9 of 6.8; client 4.2 |
| Half, 90% and the last of their workers, s | 10.5, 18.5, 39.6 | 1.1, 2.1, 2.6 | 0.69, 0.93, 1.16 | 1.4, 1.6, 1.8 |
| Which were slowest | q02, q03 | q02, q04 | q01, q03 | q01, q03 |
| Worker hosts: worker in user mode and kernel, % | 55, 14 | 50, 16 | 50, 16 | 59, 15 |
| Other processes (the network's too), stolen, idle, % | 20, 11, 0 | 21, 10, 2 | 15, 5, 15 | 17, 8, 2 |
| Disk reads and bytes sent per worker, MB/s; disk busy, % | 61, 8; 7 | 79, 11; 9 | 107, 1; 17 | 78, 1; 15 |
| Coordinators' hosts idle, % | 65 | 73 | 33 | 8 |
| Commit p50 and p99, s | 5.1, 8.2 | 5.2, 7.4 | 4.7, 5.4 | 10.3, 14.4 |

**The limit** is `bench.dense.roofline`'s floors on 40 cores, with disks of 0.4 GB/s and nothing in memory. With views, it counts only q02, q06, q08 and q09. The workers got 27 of their 40 cores.
40 arrivals per second exceed the capacity and were not run. At 18 per second, q09's latency was still rising, so that is no steady state either. No worker or coordinator crashed.

| Seconds since the first query | Queries per second | Short p99, s | Views |
|---|---|---|---|
| 0 to 300 | 0.2 | 223 to 454 | The view of q01, q05 and q07 is created at 234 s. |
| 300 to 600 | 1.9 to 12.6 | 114 to 185 | It is built at 367 s. Those of q10 and q04 are created at 385 and 397 s, and built at 592 and 543 s. |
| 600 to 750 | 16 to 21 | 27 to 46 | q03's is created at 730 s. |
| 750 to 900 | 10 to 19 | 17 to 33 | Its recent rows are built by 870 s. |
| 900 to 1,020 | 23 to 26 | 9 to 12 | |
| 1,020 to 1,260 | 21.4 | 13 | The first view covers its last 0.2% by 1,238 s. |
| 1,260 to 1,500 | 20.3 | 5.5 | |
| 1,500 to 1,590 | 22.8 | 3.3 | q10's still lacks 0.2%, and q03's its older 65%. |

Ranges are over intervals of 30 s. The last three rows are the load that continued after the window, and omit the requests that were cancelled at its end.

| | q01 | q02 | q03 | q04 | q05 | q06 | q07 | q08 | q09 | q10 | By traffic |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Task CPU time after 1,260 s, s | 0.008 | 2.36 | 0.17 | 0.58 | 0.005 | 1.81 | 0.017 | 1.36 | 34 | 0.81 | 1.07 |
| Share of the mix's, % | 0 | 44 | 2 | 5 | 0 | 12 | 0 | 4 | 32 | 1 | |
| Latency alone, s | 0.16 | 0.35 | 0.15 | 0.73 | 0.07 | 0.35 | 0.08 | 5.2 | 4.1 | 0.21 | |

## Why the last were last, in the order in which to fix it

1. **Deferred queries starve, and their work is lost.** q09's latency rose with its arrival time from 200 to 600 s, and 54 of the 57 that arrived from 718 to 1,020 s timed out. From 1,260 to 1,500 s,
   5 ended where 49 were due, and the answers' tasks account for only 16 of the workers' 27 cores. Workers sent 430 MB/s, where those answers need about 100; a q09 shuffles 2.9 GB. Probable cause: many q09 scan and shuffle,
   and time out before their join. Background view builds have an unmeasured part in both figures. Finishing them one at a time would allow at most 25 per second.
2. **A query of the mix costs 1.07 s, and 50 per second allow 0.54 s.** No order of queries gives a short p99 of 2 s and a long p99 of 300 s at this cost: q09 would have to hold about 140 slots at 0.25 arrivals per second, which is 560 s each.
   - q02 has no view, and takes about 9 ns per matching row, against [2 ns in one task from memory](one-pass-per-aggregate.md). In the window, 60% of its executions had a cache miss.
   - q09 takes 7 and 6 s in its two scans, and 17 s in the join.
   - q06 takes 1.2 s in the scan, and 0.5 s to merge 20 MB.
3. **Cold caches take five minutes.** Workers filled their caches at 36 MB/s each while 9% idle, for all 150 queries side by side, so hardly any ended. In the first minute, without a fault, coordinators repeated 4,129 tasks as `WORKER_STALLED`,
   and 42 executions were cancelled and sent again. The repeated tasks probably downloaded other workers' columns: after 350 s, each disk cache had 9 to 14 GB, and the whole table is 5.6 GB per worker.
4. **Ad hoc traffic collapses in the same way.** At 10 per second on the tuning half, right after the freight loads, 296 of 401 requests reached the timeout of 45 s. Workers downloaded 24 MB/s each.
   The view answered `a01_daily_totals` with 8 ms of CPU time, but its p50 was 15 s. The slowest dashboard's last task waited 45 s to start. The queries that had to download columns probably held every slot for started tasks.
5. **The views take 870 s, in three rounds.** Each round about halved the throughput. q03's view was created only after 703 scans, 140 s after the round before had ended.
   The first view then lacked 0.2 to 0.3% of the rows for 14 minutes. That made q01 cost 0.10 s on 38 workers instead of 0.008 s on one. `206b9c4f` addresses this and was not run here.
6. **Traffic that views answer is limited by q03 and the coordinators.** q03 took 0.08 s, which is 80% of that traffic's task CPU time. A coordinator uses 9 ms per query, and their hosts were 8% idle with 1,500 in flight.
7. **q08 spends 2.8 to 3.4 s in its upload**, because a new date literal sends 7 to 10 MB over the link of 20 Mbit/s. It is a long query, so no target depends on that.
8. **A commit of 4,490 rows takes 4.6 s without load.** The largest coordinator's memory rose in almost every window, from 2.5 to 3.3 GiB; a leak is not ruled out.

## Loading

On 32 hosts of 8 cores with three loads each at a time, half had finished at 683 s, 90% at 766 and the last at 796. They were 60% idle, and the store 37%. The last ones waited in `Commit`,
one call of which took 103 s. The loaders received 19 MB/s each and sent 11, so a commit appears to read the uploaded bytes back more than once.

Idle loaders also ran nine of the last two loaders' batches, and won two of the five large ones. No batch was applied twice, but each repetition of a large one failed with `BATCH_ID_REUSED`, because the generator's files are not identical in their bytes. The script now accepts that error.

## For the next run

- A peak with default timeouts lasts up to 600 s longer than its window. That left no time for a second peak.
- The reference data took 1,000 s for the totals and 1,420 s for the whole answers, each on 8 cores, and has 9 GB. Run `generate-reference` during the load. A whole answer then takes 5 to 10 s.
- This run kept a whole answer of each query every 180 s. Pass `--sample-interval` for that.
