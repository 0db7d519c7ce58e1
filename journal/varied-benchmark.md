# A second benchmark, and a fairer peer

## Problem

The scheduler's constants and the planner's rules had been chosen on the ten freight queries. Those have one shape: a key set
against a table clustered on that key. The published ratios were also against a peer that admits queries in arrival order,
while the cluster delays long queries. So two things were unknown: how the product behaves on another workload, and how much of its lead
is the peer's queue.

## The varied benchmark

The schema and the 72 templates were written by a model that had read the manual and `bench/`, but neither `src/` nor this journal.
The first version of every template was kept; none was changed after its timing was known.

| Decision | Reason |
|---|---|
| A template's label says what an analyst expects | `SELECT count(*), max(started_at)` and a filter with `strftime` are short, whatever they cost. A label from measured cost would hide the queries that a row estimate misjudges. |
| Playbacks are clustered by account, and most templates do not filter on it | Freight joins on its clustering key in every query. |
| Two halves with the same mix of kinds | A gain on the tuning half that is missing on the validation half was fitted to the templates. The validation half costs more: 202 against 168 ms of CPU per query at `ad3ebeb`. |
| Every result has a total order, and no sort key is a floating-point sum | Answers can be compared row by row, also under `LIMIT`. |
| One `Workload` class for freight, varied and TPC-H | Traffic, writer, reference and peer exist once, so a rule cannot differ between benchmarks by accident. |

The writer appends to one of the two fact tables, because a snapshot is identified by one row count.

## The peer's configuration

All figures here are from an otherwise idle machine of 32 AMD EPYC cores: 10 million rows, seed 4101, 8 server cores, 150 in flight, and 4,000
requests of which latencies omit the first 800. A second benchmark ran on the other 16 cores. Tuning half; one run each unless a range is given.

| Threads | Admitted | Long ones admitted | Queries per second | Short p50, ms | Short p99, ms | Long p99, s |
|---|---|---|---|---|---|---|
| 1 per query | 8 | Arrival order | 57.3 | 2,447 | 3,598 | 5.0 |
| 1 per query | 16 | 8 | 49.8 to 55.6 | 31 to 35 | 271 to 320 | 16.0 to 17.9 |
| 1 per query | 8 | 8 | 51.5 | 37 | 230 | 16.9 |
| 1 per query | 32 | 7 | 53.1 | 24 | 210 | 16.3 |
| 1 per query | 16 | 6 | 46.0 | 20 | 180 | 18.2 |
| 8 shared | 16 | 4 | 51.6 | 32 | 203 | 15.9 |
| **8 shared** | **8** | **2** | **51.9** | **24** | **124** | **15.6** |

The first guess was one thread per query. It gains little throughput: on the validation half, 57 to 60 queries per second against 51 to 56
for 8 shared threads in arrival order. And a short query then cannot be faster than its CPU time, which put the validation half's short p99 at 841 to 904 ms.
Two long queries on eight shared threads keep every core busy and leave short ones their parallelism, so that is the default.

Admitting short queries first lowers the short p99 about 30-fold and triples the long p99. That is a property of the closed loop: long queries
accumulate until they are nearly all of the 150 in flight, and short ones then find no queue. The peer also knows each query's label, which the cluster
must infer. So the short p99 at peak means little without the long p99 and the steady load beside it.

The accumulation takes about 1,000 requests on the varied mix, and more on freight, where a tenth of the requests are long. A round of 900 requests
gave the peer a short p50 of 346 ms (on a busy machine), against 35 ms with 4,000. `--ramp-up-share` exists for that reason.

## Earlier commits

Three alternating runs in the same setting.

| Half | System | Queries per second | Failed | Short p50, ms | Short p99, s | Long p99, s | CPU per request, ms |
|---|---|---|---|---|---|---|---|
| Tuning | `6ee051b` | 22.7, 24.9, 27.2 | 13 to 14% | 209, 197, 209 | Failures | Failures | 298, 271, 247 |
| Tuning | `ad3ebeb` | 44.7, 47.6, 47.0 | 0 | 937, 883, 904 | 11.2, 10.4, 10.8 | 11.8, 11.5, 11.0 | 176, 166, 168 |
| Validation | `6ee051b` | 18.1, 21.1, 24.6 | 19 to 20% | 1,983, 1,202, 760 | Failures | 113, 107, 107 | 333, 292, 249 |
| Validation | `ad3ebeb` | 36.6, 39.5, 39.4 | 0 | 1,168, 1,174, 1,116 | 13.5, 13.4, 12.8 | 14.3, 14.2, 13.8 | 217, 202, 202 |
| Validation | Peer, 8 shared threads, arrival order | 51.2, 53.7, 55.8 | 0 | 2,774, 2,642, 2,547 | 4.3, 4.3, 3.8 | 4.9, 4.8, 4.5 | 153, 146, 140 |
| Validation | Peer, 1 thread, 16 admitted, 8 long | 57.4, 59.1, 59.8 | 0 | 40, 39, 39 | 0.90, 0.84, 0.90 | 15.6, 15.0, 14.7 | 135, 131, 129 |

Every sampled answer was right: 927 of `ad3ebeb` and 684 of `6ee051b`. The short p99 of `ad3ebeb` equals its long p99, as it would if some short templates were classed as large.
`6ee051b` fails several templates outright, among them some whose plans it cannot deserialize; a failure has infinite latency and does not count as throughput. It ran with one token for all sessions,
with its default worker memory, and with the harness's setting for the result cache removed. Four of its six rounds stopped issuing requests after 120 s.

## TPC-H at `ad3ebeb`

Scale factor 3, three runs, each the median of two executions. Peer / ours, as geometric means:

| Placement | Latency | Server CPU time | Largest gaps in latency, ours against the peer's, ms |
|---|---|---|---|
| Remote | 0.63, 0.71, 0.69 | 1.57, 1.68, 1.60 | q18 2,774 and 140; q21 313 and 119; q13 334 and 140; q10 265 and 117 |
| Hybrid | 0.57, 0.53, 0.55 | 1.96, 1.91, 1.91 | q18 2,601 and 142; q19 244 and 38; q10 590 and 115; q21 458 and 112 |

The cluster used less CPU time and still took longer: most queries kept 1.2 to 2 of its 8 cores busy, against the peer's 3 to 6.
One run's q04 took 1.2 s instead of 78 to 94 ms; the cause is unknown.

On a machine with a load average of 90, the same remote placement gave a latency ratio of 1.97, nearly three times the quiet one. Contention removes
the peer's parallelism, so latency ratios from a busy machine cannot be used.

## The first run of the rebuilt scheduler on the validation half

Commit `0d870f8`, seed 4102, 4,000 requests; our 452 sampled answers were right.

| Validation half | Peak, ours | Peak, `ad3ebeb` | Peak, peer | Steady, ours | Steady, peer |
|---|---|---|---|---|---|
| Queries per second | 26.9 (20.2 to 29.3) | 34.8 (30.7 to 39.1) | 58.3 (41.7 to 58.6) | 19.0 (14.4 to 20.7) | 19.1 (14.4 to 20.8) |
| Short p50, ms | 380 (362 to 479) | 1,240 (1,102 to 1,284) | 28 (28 to 37) | 23 (22 to 33) | 16 (16 to 24) |
| Short p99, ms | 1,846 (1,782 to 5,288) | 18,041 (14,425 to 18,210) | 206 (205 to 280) | 108 (106 to 134) | 170 (121 to 180) |
| Long p50, s | 12.3 (12.2 to 19.4) | 3.0 (2.6 to 3.4) | 12.2 (12.2 to 16.6) | 0.30 (0.27 to 0.39) | 0.10 (0.09 to 0.13) |
| Long p99, s | 112 (112 to over 120) | 17.2 (15.0 to 20.7) | 14.1 (14.0 to 20.1) | 1.8 (1.3 to 2.3) | 0.56 (0.54 to 0.57) |
| Server CPU per query, ms | 282 (265 to 342) | 224 (203 to 250) | 132 (130 to 180) | 198 (176 to 250) | 154 (139 to 206) |
| Timeouts after 120 s | 11 (7 to 24) | 0 | 0 | 0 | 0 |

In the order of the runs:

| | `0d870f8` | `ad3ebeb` |
|---|---|---|
| Varied, queries per second | 26.9, 20.2, 29.3 | 30.7, 39.1, 34.8 |
| Varied, short p99, s | 1.8, 5.3, 1.8 | 18.2, 14.4, 18.0 |
| Freight, queries per second | 122, 108, 143 | 130, 176, 138 |
| Freight, short p99, ms | 711, 685, 673 | 737, 558, 716 |
| Seconds that the machine's CPUs waited for the host | 47, 632, 1 | 240, 1, 178 |

The host's contention was uneven. In the quietest run of each (the third and the second), the new commit had 0.75 times the varied throughput and 0.81 times
the freight throughput, and 265 against 203 and 54 against 44 ms of CPU per query. So both have probably regressed, although the ranges on freight overlap.

The short p99 fell tenfold, but the long p99 rose from 17 to 112 s, and 7 to 24 requests a round reached the timeout, mostly of v25 and v26, two of the most
expensive templates. A round stopped issuing requests after 120 s, so it may understate the starvation. One short template, v22, had a p99 of 10 to 20 s,
although it takes 80 ms alone. CPU time per query was 176 to 250 ms under steady load and 265 to 342 ms at peak; the cancelled work is part of that difference. No cause was examined.
One at a time, the largest gaps are long templates with a large intermediate result: v26 at 6.5 times the peer's latency, and v29 and v30 at 5 to 7.
A change prompted by these templates retires them from the validation half.

The rounds with runaway queries were cut off by the measurement's own time limit in all three runs. One run on a busy machine at `f1a7e74` (3 million rows, 720 requests)
gave a short p50 of 582 ms without them and 1,295 ms with them, a short p99 of 5.2 and 2.9 s, and idle workers 3.6 s after the cancellation. Before operators could be
preempted, that had taken 195 s on 1 million rows. The peer's configuration was not searched again on freight.

## The second run on the validation half

Commit `1687ef5` alternating with `ad3ebeb`, seed 9203, with 3,500 varied or 5,000 freight requests a round, on 16 cores each. The machine's CPUs waited
for the host for under 4 s in each run. No request failed or was retried. The templates are those of the first run, whose results were already known.
Cells list the runs in order.

| Varied | Queries per second | Short p50, ms | Short p99, ms | Long p50, s | Long p99, s | CPU per query, ms |
|---|---|---|---|---|---|---|
| Peak, `1687ef5` | 47.8, 53.4, 54.2 | 208, 213, 200 | 586, 523, 514 | 1.5, 1.4, 1.1 | 43.1, 43.0, 38.7 | 164, 147, 145 |
| Peak, `ad3ebeb` | 39.2, 37.8, 37.4 | 1,125, 1,205, 1,178 | 12,436, 13,767, 13,638 | 2.2, 2.6, 2.4 | 13.2, 14.9, 14.5 | 203, 210, 212 |
| Peak, peer | 45.5, 47.5, 47.5 | 33, 32, 32 | 209, 199, 220 | 15.6, 14.9, 14.7 | 16.6, 16.4, 15.8 | 166, 160, 160 |
| Steady, `1687ef5` | 27.2, 28.5, 28.8 | 37, 37, 34 | 256, 182, 152 | 0.35, 0.30, 0.26 | 2.7, 2.4, 2.3 | 191, 180, 170 |
| Steady, peer | 27.7, 28.1, 28.9 | 25, 27, 23 | 242, 291, 195 | 0.24, 0.27, 0.21 | 1.2, 1.5, 1.2 | 183, 192, 176 |

Throughput is 1.41 (1.22 to 1.45) times that of `ad3ebeb`. On the tuning half, `ba192ad` had 74.8 and 83.4 queries per second against 40.3, about twice as many,
though on two machines. So part of the gain may be fitted to the tuning templates.

| Freight | Queries per second | Short p99, ms | Long p99, s | Worker CPU per query, ms | Coordinator, ms | Catalog, ms | Client, ms |
|---|---|---|---|---|---|---|---|
| Round 1, `1687ef5` | 128.5, 135.7, 143.8 | 327, 328, 309 | 19.2, 22.2, 18.1 | 51.4, 48.2, 45.3 | 7.8, 7.4, 7.2 | 1.6, 1.5, 1.4 | 28.4, 27.1, 27.0 |
| Round 1, `ad3ebeb` | 201.6, 183.4, 177.5 | 479, 529, 550 | 4.5, 4.9, 5.2 | 34.0, 37.2, 38.4 | 4.3, 4.8, 4.9 | 0.7, 0.8, 0.9 | 20.3, 21.7, 23.1 |
| Round 2, `1687ef5` | 144.2, 147.3, 151.6 | 315, 307, 302 | 18.5, 17.9, 19.3 | 45.9, 44.5, 43.7 | 7.2, 6.8, 6.7 | 1.3, 1.3, 1.2 | 23.0, 22.6, 22.2 |
| Round 2, `ad3ebeb` | 184.7, 184.0, 197.7 | 527, 512, 481 | 5.0, 4.7, 4.9 | 37.2, 37.5, 34.7 | 4.7, 4.6, 4.4 | 0.8, 0.8, 0.7 | 20.2, 19.6, 18.6 |

Freight throughput has regressed by 22% in the second round, and the ranges do not overlap. A query costs 10 ms more CPU time: 7 on the workers,
2 on the coordinator and 0.5 in the catalog. q06 and q08 grew most. This run did not examine the causes. Medians of the second rounds:

| | q01 | q02 | q03 | q04 | q05 | q06 | q07 | q08 | q09 | q10 |
|---|---|---|---|---|---|---|---|---|---|---|
| Task CPU, `1687ef5`, ms | 14 | 34 | 8 | 8 | 12 | 37 | 48 | 396 | 84 | 545 |
| Task CPU, `ad3ebeb`, ms | 13 | 35 | 8 | 8 | 11 | 27 | 44 | 268 | 83 | 516 |
| p50, `1687ef5`, ms | 219 | 238 | 216 | 221 | 218 | 254 | 235 | 11,653 | 270 | 10,044 |
| p50, `ad3ebeb`, ms | 405 | 428 | 400 | 412 | 407 | 426 | 3,838 | 4,063 | 3,902 | 3,972 |

## Freight against a peer in arrival order

These were the published figures, at `ca5f275` with seed 7207: 7.0 times the peer's throughput and a short p99 14 times lower. Against the peer that admits short queries
first, `ad3ebeb` has about 5 times the throughput and a short p99 1.3 times lower. That peer's long p99 is 56 s instead of 10 s.

| | Peak, ours | Peak, peer | Steady, ours | Steady, peer |
|---|---|---|---|---|
| Requests per round | 4,000 | 1,000 | 500 | 500 |
| Queries per second | 164 (140 to 167) | 23.3 (22.4 to 23.4) | 16.3 (16.1 to 16.4) | 16.2 (15.8 to 16.3) |
| Short p50, ms | 479 (455 to 512) | 6,392 (6,202 to 6,617) | 25 (25 to 27) | 150 (110 to 257) |
| Short p99, ms | 615 (580 to 665) | 8,956 (8,616 to 9,136) | 86 (85 to 93) | 843 (796 to 1,995) |
| Short p99 with the ramp-up, ms | 623 (594 to 936) | 8,922 (8,579 to 9,124) | 85 (85 to 88) | 917 (820 to 1,875) |
| Long p50, ms | 5,171 (4,737 to 5,225) | 7,031 (6,975 to 7,149) | 66 (63 to 71) | 350 (264 to 497) |
| Long p99, ms | 6,337 (5,997 to 7,378) | 10,274 (9,302 to 10,429) | 286 (284 to 653) | 1,384 (1,087 to 3,932) |
| Server CPU per query, ms | 47 (46 to 55) | 335 (334 to 349) | 60 (58 to 63) | 386 (372 to 390) |
| Client CPU per query, ms | 22 (21 to 31) | 1 | 29 (27 to 32) | 1 |
| Slowest commit, ms | 370 (349 to 451) | 8,392 (7,468 to 8,469) | 223 (216 to 237) | 184 (33 to 451) |
| Mean bytes up | 235,942 | | 218,821 | |
| Mean bytes down | 3,143 | | 3,125 | |

None of our 13,500 queries failed or was retried, and the 1,430 sampled answers equaled plain DuckDB's on the reported
snapshot. Most uploaded bytes are q08's, which sends about 5 million rows unless its session has sent the same ones before.
Of the 47 ms at peak, the workers use 40.9, the coordinator 5.1 and the catalog 1.0.

## The run on new validation templates

Commit `ca0af15` alternating with `ad3ebeb`, seed 6151; [the manual](../docs/benchmarks.md#varied) has the commands. The machine's CPUs waited for the host for
34, 3 and 3 s in our runs, and 66, 1 and 1 s in those of `ad3ebeb`. No request failed or was retried. Cells list the runs in order.
The tuning half ran repeatedly on `ca0af15` beside both commits, at nice 10, and its clients could also use the validation half's two client cores.

| | Queries per second | Server CPU, ms | Short p50, ms | Short p99, ms | Long p50, s | Long p99, s | Checked answers | Evicted CPU, s | Client CPU, ms |
|---|---|---|---|---|---|---|---|---|---|
| Freight | 108, 123, 127 | 67, 61, 60 | 323, 412, 372 | 992, 935, 795 | 0.70, 0.72, 0.63 | 28.8, 27.9, 20.1 | 30, 33, 33 | 0, 0, 0 | 35.2, 30.0, 28.6 |
| Freight, `ad3ebeb` | 130, 170, 166 | 58, 45, 47 | 574, 424, 462 | 760, 1,335, 588 | 5.5, 4.1, 4.7 | 7.0, 4.9, 5.3 | 23, 23, 23 |  | 29.7, 22.1, 23.1 |
| Freight, peer with 3,000, 1,000 and 1,000 requests | 23.1, 21.9, 24.7 | 332, 350, 313 | 266, 2,319, 1,834 | 911, 3,025, 2,954 | 45.9, 24.5, 20.2 | 58.2, 26.9, 22.6 |  |  | 0.9, 0.9, 0.9 |
| Validation | 67.4, 75.3, 78.9 | 112, 103, 98 | 128, 115, 110 | 370, 309, 258 | 4.7, 5.5, 4.3 | 24.0, 20.8, 20.9 | 56, 56, 56 | 5, 5, 4 | 19.4, 17.6, 17.1 |
| Validation, `ad3ebeb` | 49.5, 67.4, 65.9 | 153, 117, 120 | 1,208, 914, 926 | 11,609, 10,421, 9,719 | 2.7, 2.2, 2.1 | 14.5, 12.7, 12.4 | 46, 56, 56 |  | 18.4, 14.6, 14.2 |
| Validation, peer | 48.9, 52.8, 61.2 | 149, 138, 120 | 29, 27, 24 | 98, 96, 89 | 14.7, 13.7, 11.5 | 15.6, 15.0, 12.8 |  |  | 0.8, 0.8, 0.7 |
| Tuning, as the other benchmarks and their peers started | 56.7, 63.3, 66.6 | 133, 122, 116 | 245, 196, 169 | 1,679, 1,434, 1,125 | 9.1, 9.0, 7.1 | 19.7, 18.3, 17.3 | 20, 20, 20 | 0, 1, 3 | 20.9, 18.9, 18.0 |
| Tuning, other rounds | 78.2, 76.0, 85.4 | 99, 102, 92 | 84, 94, 83 | 151, 252, 175 | 5.8, 5.0, 5.5 | 14.6, 15.5, 13.7 | 20, 20, 20 | 7, 3, 7 | 17.6, 16.0, 15.8 |
| Tuning with runaway queries | 57.2, 64.8, 73.0, 73.4 | 134, 121, 107, 107 | 97, 92, 88, 90 | 166, 173, 155, 156 | 7.4, 7.1, 5.4, 6.3 | 25.5, 22.6, 19.4, 19.7 | 13, 13, 13, 13 | 27, 18, 23, 21 | 21.1, 19.0, 16.8, 17.0 |

Validation throughput is 1.20x (1.12 to 1.36) that of `ad3ebeb`. The freight regression remains, and now includes the short p99. In the two quiet pairs of runs,
the workers use 49 to 50 ms per query against 39 to 41, the coordinator 8.2 to 8.5 against 5.0 to 5.2, and the catalog 2.1 against 1.0 to 1.1. Every query's
task CPU time is higher; q06 has 42 ms against 28 to 31, and q08 400 to 406 against 287 to 310. No freight work was evicted. The causes were not examined.
The idle peers were resident only in our runs, and the neighboring benchmarks were in different phases, so the machine may explain a part.

A round with five-minute queries reached the measurement's time limit after about 150 s, and gave no figures.
