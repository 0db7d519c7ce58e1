# Where the time goes at `0a57eda3`

**Question.** With data larger than the workers' memory, on their own disks, and default settings, what are the short p99 and the throughput of the main job at peak,
how long after the first query are they reached, and where does the time go? The new scheduler, the worker stream, automatic views and the new kernels have not run on
separate machines, and one machine cannot hold this data. The run also rehearses [the benchmark script](benchmark-script.md).

**Answer.** With all automatic views built, the peak had **20.6 queries per second and a short p99 of 63 s**. That window defers q09, and the whole mix can
sustain only about 12 to 16 per second. The first view answered queries 350 s after the first query. All four were built after 1,250 s, **and only because the load
paused twice**. At 10 arrivals per second the short p99 is 1.3 s. The workers' CPUs are the limit, and q09 needs over half of them.

**Method.** The slice 1/256: 2.04 billion shipments in 55 GB, seed 4117. 10 workers of one core and 4 GiB, three hosts of 4 cores with a coordinator and a catalog member,
16 Garage hosts of 3 cores, TLS. 400 sessions on four hosts, 30 ms away, and a commit every 10 s. The only setting was `scan_overhead_value_count` = 500,000, the default
scaled to this slice. The machines are shared AMD EPYC virtual ones whose traffic uses their own cores. **Each column is one run**, and all ran in turn on one cluster.

- The timeouts were shorter than the script's 600 s, so a miss means only that a request exceeded its column's timeout.
- [`6fb4b1f8`](time-at-6fb4b1f8.md) was not run here. Its run had the same data per core but four times the work per query, so the figures support no ratio.
- After the warm-up's window, while its last requests were running, a `materialized-view suggest` ran for 60 s without finishing, and a debugger stopped one worker for up to 4 s.
  `perf` sampled single workers for 5 to 15 s at a time, in the first and third columns.
- All 18,252 answers were fresh, and the 16,971 that have a total were right. For the last four columns, the same checks ran on totals that had been generated once and saved.
  19 answers up to the end of the warm-up were compared whole and were right. **No later answer was compared whole**, so three of the four views are checked only by totals.

## The main job

| | Warm-up | Peak, 1 view built and 3 building | Peak, 4 views | Peak, `--no-views` | 10 per second, 4 views |
|---|---|---|---|---|---|
| Start after the first query; window; timeout, s | 202; 240; 400 | 887; 120; 160 | 1,290; 100; 120 | 1,550; 70; 90 | 1,740; 60; 45 |
| **Queries per second** | **7.2** | **11.3** | **20.6** | **13.3** | **10.3** |
| In thirds | 0.6, 6.3, 14.6 | 11.6, 11.2, 11.0 | 19.6, 22.6, 19.7 | 12.3, 12.5, 15.1 | 9.6, 11.2, 10.2 |
| The limit by disks, by CPU | 19, 194 | | 54, 407 | 19, 194 | |
| **Invalid**, because of | Thirds, q08, q09, q10 | q09, q10 | q09 | Thirds, q09, q10 | q10 (9 arrivals, not 6) |
| Short p50 and **p99**, s | 1.5 and **215** | 0.89 and **37** | 0.94 and **63** | 1.7 and **31** | 0.23 and **1.3** |
| Requests; timeouts | 1,872; 16 | 1,351; 34 | 2,060; 29 | 931; 13 | 613; 0 |
| Timeouts of short queries; of q09 | 1; 13 of 19 | 5; 15 of 15 | 5; 22 of 22 | 0; 8 of 9 | 0; 0 of 6 |
| Typical short query: queueing, ms | 1,258 of 1,547 | 1,244 of 1,349 | 858 of 1,012 | 1,930 of 2,074 | 75 of 240 |
| Its CPU, I/O, pin, planning and client, ms | 34, 154, 9, 9, 64 | 16, 22, 3, 4, 51 | 17, 34, 3, 4, 86 | 24, 23, 7, 6, 75 | 17, 36, 12, 9, 78 |
| Half, 90% and the last of its workers had finished, s | 0.41, 1.15, 1.42 | 0.45, 1.12, 1.27 | 0.23, 0.87, 0.88 | 1.03, 1.55, 1.96 | 0.05, 0.10, 0.10 |
| Slowest 1% of short answers: queueing, s | 214 of 234 | 37.3 of 37.8 | 84.8 of 85.2 | 30.7 of 30.9 | 1.9 of 2.5 |
| Half, 90% and the last of their workers, s | 35, 132, 234 | 22, 35, 38 | 12, 75, 85 | 22, 27, 31 | 0.6, 2.0, 2.1 |
| Which were slowest | q04, q02 | q04, q02 | q03, q02 | q02, q06 | q04, q03 |
| Worker hosts: worker in user mode and kernel, % | 53, 16 | 56, 19 | 61, 13 | 60, 18 | 50, 12 |
| Other processes (the network's too), stolen, idle, % | 20, 10, 2 | 16, 9, 0 | 16, 9, 0 | 14, 8, 0 | 18, 9, 12 |
| Disk reads and bytes sent per worker, MB/s; disk busy, % | 103, 3; 11 | 123, 8; 15 | 58, 9; 6 | 172, 6; 20 | 30, 11; 4 |
| Commit p50 and p99, s | 3.3, 4.9 | 3.2, 4.0 | 3.2, 3.8 | 3.5, 4.6 | 3.8, 4.1 |

The first four columns have 150 in flight. No request failed except by its timeout, and no process crashed. The warm-up's load continued after its window, and answered 11.3 queries per second
from 240 to 620 s. **The limit** is `bench.dense.roofline`'s floors on 10 cores, with disks of 0.4 GB/s and nothing in memory. With views, it counts only q02, q06, q08 and q09.

| Task CPU time, s | q01 | q02 | q03 | q04 | q05 | q06 | q07 | q08 | q09 | q10 | By traffic |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `--no-views` | 0.13 | 0.53 | 0.086 | 0.63 | 0.043 | 0.47 | 0.27 | 1.8 | 32 | 5.8 | 0.70 |
| 4 views (q09 from the last column) | 0.015 | 0.50 | 0.047 | 0.12 | 0.018 | 0.45 | 0.020 | 1.7 | 25 | 0.041 | 0.46 |
| Latency of the first run, alone and on cold caches, s | 16 | 27 | 17 | 44 | 0.5 | 6.0 | 13 | 23 | 16 | 18 | |

The workers got 7.4 of their 10 cores. That allows 16 queries per second at 0.46 s each, or 12.5 at the 0.59 s that the worker processes used per query in the last column.

**Loading** on 14 hosts of 8 cores: half had finished at 306 s, 90% at 325 and the last at 351. They were 54% idle, and the store 44%. The last one had 28% of its CPU time stolen.
None of the 124 loads was repeated by the script, but two logged `LEASE_EXPIRED` from their renewal, for an unknown reason.

## Why the last were last, in the order in which to fix it

1. **The view advisor stops under load.** It created the first view at 312 s, and the other three at about 850 s, just after the end of the warm-up's load. Meanwhile the leader's requests for its peers' totals had
   stopped, and single stages of view queries took 160 and 200 s. `TableAdvisor::MeasureViews` waits for samples that are not background queries, so they probably queue behind q08 and q09.
   Then 310 s of peak load built only 33%, 36% and 99% of the three views. The rest took about 70 s without load.
2. **q09 takes 55% of the mix's CPU time, q02 21% and q08 11%.** No view answers q02, q06, q08 or q09. In the third column, q02 and q06 held 80 of the 150 slots, with p50s of 14 and 12 s, and q09 held 16.
   The scheduler moves the waiting to the largest queries, but only 2 q09 ended in that window, and q02 and q06 wait while the slots slowly fill with q09.
3. **Some cheap queries wait as long as q09.** In the third column, 21 of 1,858 short requests took over 40 s, most of them q03 with 30 to 80 ms of CPU time. The short p99 of the answers that *ended* in the window was 23 s.
   The last tasks of the slowest 1% had started, and were then suspended for 67 s. Probable cause: downloads of the new view's columns are charged to the query, which then falls into a long class.
4. **A worker can idle with a full queue.** After the warm-up's window, one worker was 44% and then 70% idle with 161 open calls, and most of the oldest queries lacked one task. Its stacks showed 20 tasks in
   `OperatorMemory::Reservation::WaitForMemory`, 12 of them after an eviction, and one in `InputRelationPool::Holder::WaitForMemory`. Probable cause: a task holds the only grant while it waits 10 s for room for q08's input, whose
   holders wait for that grant. The workers lost 87 s of CPU time to evictions in the warm-up's window, and none was idle in the later peaks.
5. **Cold caches take two minutes of peak load**, although each query had run once: the first 100 answers took 105 s. The workers' CPUs were busy, 55 to 65% in the kernel in one sample during the first queries, and up to 201 `WarmCache` calls were open at once.
6. A commit of 1,105 rows takes over 3 s, at peak and beside a single query. The largest coordinator's memory rose in every window, from 0.8 to 2.0 GiB; a leak is not ruled out.

## For the run at full size

- Fix 1 first. Otherwise pause the load until `materialized-view list` shows full coverage, and say so. The script does not record the views' progress; a separate loop polled that command every 15 s.
- A closed loop needs a long ramp-up. At 20 queries per second, one q09 arrives every 5 s, so it takes over 10 minutes for them to fill the slots. Every start of a phase empties the slots again.
- Each peak window lasted its whole timeout longer, because some q09 waited that long. Allow for that, or use one long window. Poisson arrivals give a steady state sooner.
- `check` took 220 s for the totals and 400 s for the whole answers on 8 cores. Most of that generates reference data that needs no records, and could run during the phases.
