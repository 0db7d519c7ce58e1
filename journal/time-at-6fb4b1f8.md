# Where the time goes at `6fb4b1f8`

This is the starting point for the redesign of scheduling, transport, kernels and views. It was measured with the commands that
[`python -m bench.scale`](benchmark-script.md) has since replaced, and with an earlier set of ad hoc queries that is not in this repository.

**Question.** On the dense slice 1/64, does the main job reach a steady state, how far is it from the limit, and what do the machines do?
One machine cannot hold 225 GB on 40 workers with their own disks and memory.

**Method.** 8.30 billion shipments, seed 310. 40 workers of one core and 4 GiB, three hosts of 4 cores with a coordinator and a catalog member, 48 Garage hosts of
2 cores, TLS, no load balancer. 400 sessions on four hosts, 30 ms away, and a commit every 10 s. The machines are shared virtual ones whose traffic
uses their own cores. **Each column is one run**, and all ran in turn on one cluster. Latencies omit requests that were unfinished at the end, so they understate the tails.
All 31,454 freight answers were fresh, and the 30,960 that have a total and the 33 compared whole were right. The ad hoc answers were not checked here.

## The main job

| | Default | With five views made by hand | Only queries that views answer | The same |
|---|---|---|---|---|
| In flight; window, s | 150; 90 to 300 | 150; 30 to 180 | 150; 10 to 50 | 1,500; 10 to 50 |
| **Queries per second** | **8.2** | **13.4** | **273** | **224** |
| The limit | 19 to 44 | 380 | | |
| Short p50 and **p99**, s | 7.2 and **118** | 4.3 and **42** | 0.50 and **1.3** | 3.5 and **33** |
| Typical short query: queueing, ms | 6,918 of 7,204 | 4,225 of 4,556 | 325 of 497 | 2,282 of 3,492 |
| Its CPU, I/O, pin, planning and client, ms | 63, 97, 15, 19, 71 | 22, 159, 42, 14, 76 | 7, 10, 43, 51, 58 | 7, 60, 119, 183, 129 |
| Slowest 1%: queueing, s | 139.5 of 140.3 | 48.8 of 49.6 | 1.1 of 1.5 | 2.6 of 33.9; admission 20.9 |
| Which were slowest | q06, 13 of 16 | q06, all 18 | q03, 95 of 100 | All kinds |
| Worker hosts: worker in user mode and kernel, % | 52, 21 | 53, 22 | 52, 14 | 53, 14 |
| Other processes (the network's too), stolen, idle, % | 18, 9, 0 | 15, 8, 1 | 14, 5, 14 | 14, 7, 13 |
| Disk reads and bytes sent per worker, MB/s | 125, 3 | 69, 6 | 55, under 1 | 38, under 1 |
| Most threads on a worker | 404 | 170 | 169 | 572 |
| Task retries without a fault; failed queries | 92; 0 | 107; 0 | 427; 0 | 14,663; 0.6% |

**The first two runs reached no steady state.** The default's thirds had 6.6, 8.7 and 9.4 queries per second, and p99s of 147, 92 and 52 s, while long queries accumulated.
With views, no q09 of the window ended, which flatters the throughput. The last two columns have q01, q03, q05 and q07, with mostly repeated plans.

**The limit** is `bench.dense.roofline`'s floors, scaled to the slice's 214 days and divided by 64. Without views, CPU allows 190 queries per second, but disks of
0.4 GB/s allow 19, or 44 if the short queries' columns stay in memory. With views, q02, q06, q08 and q09 still scan, and CPU allows 380. These hosts give a worker
three quarters of its core. A short query's limit is about 0.1 s: a round trip, a new plan's upload, and 10 ms of work on 40 cores.

**Why the last were last.** They had more work and waited for other queries. No worker was idle, and none waited for its disk. The product records no
finish time per worker, so the tail within a stage is not measured.

1. **A short query spends over 90% of its time in queues.** With views, q01 needs 37 ms of CPU time and takes 1.6 s. Finished queries' tasks account for
   only 14 to 16 of the 29 cores that the workers used; the rest is unfinished long queries, reads, cache fills and calls.
2. **Each query costs 15 times its floor, and no view exists unless an expert creates it.**

| Task CPU time, s | q01 | q02 | q03 | q04 | q05 | q06 | q07 | q08 | q09 | q10 | By traffic |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Default | 0.62 | 2.3 | 0.38 | 3.5 | 0.15 | 4.6 | 1.4 | 8.9 | 105 | 46 | 3.2 |
| With views | 0.04 | 2.4 | 0.29 | 0.71 | 0.04 | 4.4 | 0.05 | 9.1 | None ended; 105 assumed | 0.95 | 2.3 |
| Floor without views | 0.06 | 0.38 | 0.02 | 0.02 | 0 | 0.19 | 0.07 | 0.07 | 0.91 | 8.3 | 0.21 |
| Default latency alone, s | 0.41 | 0.98 | 0.53 | 2.6 | 0.33 | 0.71 | 0.22 | 5.5 | 10 | 2.6 | |

3. **Once scans are gone, fixed costs limit it:** 97 ms of worker CPU time and 20 ms of the coordinator's for each query. One worker had served 43,718
   `ReleaseQueries` calls beside 2,122 `RunTasks` calls.

## Traffic that it handles badly

| Case | Result |
|---|---|
| Ad hoc traffic (dashboards, drill-downs, lookups and 2% heavy queries) at 10 arrivals per second | **Collapse: 60% reached a timeout of 45 s**, as did 57% of the dashboard queries, which need 0.7 s of CPU time. Workers wrote 38 MB/s each to full disks. Probable cause: cache fills for lookups on a wide column, which are charged to no query. |
| The same at 4 per second without those lookups, with workers half idle | Dashboard p50 0.31 s and p99 6.3 s, mostly I/O. None of 236 could use the five views. |
| Finding rows by tracking code, without a date | One code: 24 s cold, 2 s warm. A list of several hundred: over 40 s cold, and 135 CPU seconds warm. |
| A join with the claims and the 2 GB file | Over 40 s alone |
| Cold caches, 150 in flight | **3 answers in 188 s**, and 9,884 task retries |
| The first 90 s after a further 152 s of warming | 94 answers, while workers wrote 29 MB/s each, probably second copies |
| A commit of 4,490 rows | **p50 6.7 s and p99 13 s**; 5.7 s under light load. On one machine, 288,000 rows take 1 s. |
| Loading the table on 36 hosts of 8 cores, generation included | Half had finished at 819 s, 90% at 912 and the last at 1,034. They were 66% idle, and the store 38%. |
| The same | 11 of their 36 coordinators judged themselves starved and closed their client port. Two kept it closed for over 80 s, and those loads failed ten times in a row. |
| Building five views side by side | 212 s, with workers 31% idle |
| Power loss of one worker, 24 in flight | No error. The p99 was 4.5 to 7.2 s before, and 9.4 s in the next 15 s. |

## On one machine

Single runs on a busy host, unless a range is given.

| Axis | Measured | Cause |
|---|---|---|
| One small query on 2, 8, 32 and 64 workers that share 8 cores | 542, 352, 135 and 78 per second | Row groups spread over workers whatever the work. A call costs a worker 1.1 ms, and in a tiny query the scan is 2% of that. |
| A new upload of 50,000 keys | 2 ms on every worker; q08's costs each 110 ms | Every worker indexes all of it |
| A 15 ms query beside 10, 50 and 150 of 0.3 s | 160 ms, 324 ms and 1.6 s | Once a quarter of the queries are long, all count as typical |
| 150 in flight on one core | 12% of the CPU time is evicted and repeated | Long queries hold 109 of the slots, and all start tasks |
| A coordinator pauses for 0.2 s under 100 sessions | 573 new connections | Late probes start rounds of three connections and threads |
| First query on the 2 GB CSV | 14.7 s; plain DuckDB 1.3 s | One thread and two passes, also for local-only queries |
| Downloading 20 million rows | 9.4 s; plain DuckDB reads them in 1.2 | The download is a serial source |
| Commits with 1 and 20 writers | 3.8 and 14 per second | One lock, 24 to 35 store requests, and a new DuckDB instance each |
| Unseen mixed traffic against the peer, three runs | 1.7 to 2.0 times its throughput, but **2.3 to 4.6 times its short p99**. That omits one template on which the peer is slow; with it, we lead by over 3 times in throughput and 2 in p99 | Fixed costs of pin, planning and stages |
| TPC-H at scale factor 3, peer / ours, three runs | 1.2 to 1.4. On a wider star schema, 0.84 to 0.90 | Chains of small stages; single tasks above aggregates; grouping by a dimension's strings |

## Kernels, and what no slice shows

Nanoseconds per matching row at 60 TB's run lengths, on one thread. The prototypes were stand-alone programs, and are not in this repository.

| Query | Product | Prototype | How |
|---|---|---|---|
| q02 | 2.8 | 0.9 | One pass for all aggregates, with each `DOUBLE` product rounded as today |
| q06 | 21 | 1.3 to 1.9 | The dimension as an array by code; a bitmap and a histogram per group |
| q07 | 1.05 | 0.21 | A row group's own cost, now 25 to 80 µs, dominates |
| q08 | 9.1 | 0.25 | A row group has one date, so the local value is constant in a run |
| q09, shuffled, per input row | 75 | 4.7 without the network | Radix partitions of compact tuples |
| q10 | 4.25 | 0.7 to 1.0 | The group is constant in a run |

Projected to 60 TB, a query of the mix costs 175 to 225 core-seconds, of which q09 and q10 are 70%. These limits were read in the code:

- A shuffle has at most 512 partitions. q09's would have 100 million rows each, on which DuckDB's join takes 136 ns per row and spills 2.5 GB.
- A view's part covers at most 2 Gi rows, less than a day. q10's view would have 170 billion rows instead of 0.5 billion.
- A view's build covers two parts per round, so each needs about 680 rounds in sequence.
- The coordinator places every row group in every query: about 0.4 s of CPU time for q02.
- q04 returns 320 MB, so the 10 Gbit/s link caps the whole mix at 39 queries per second.
