# Small queries: replica groups, chains and shared pruning

**Problem.** Views answer 70% of the main job's queries with a few ms of work, but each row group went to its own worker, and the last stage to a further one. In a profile of q01, q05 and q07 on a view
of 2.5 million rows, a query had 4.2 tasks and cost the workers 10 ms. The scan was 10% of their samples, gRPC and its threads about 25%, deserializing and binding the plan 18%, and most of the rest DuckDB's set-up of pipelines.
Prepared stages could save only that 18%, so we removed tasks and calls instead. On the coordinator, 35% was planning, and a third of that visited segments.

## Which data is replicated

| Rule | Assessment |
|---|---|
| Any scan with little work | Rejected on paper: lookups in a large table would make one group cache all of it, and miss the workers that have those rows. |
| Small segments with adjacent ids share a worker | Rejected on paper: a view's full row groups would still call one worker each. |
| **A segment that is within its share of 128 MiB**, by its tree's rows or segments | Chosen. It bounds a group's data by construction, and covers small tables, the uncovered rows of a view and the slivers of late rows. |

## Which workers

q01, q05 and q07 on 32 workers of one thread, 16 sessions with their own plans, a commit every 5 s. Two alternating runs of 8 s each, after 6 s of warm-up. The machine's load was 95 to 140 on 32 cores and
the clients were the limit, so throughput and latency rank nothing. `bench/experiments/replica_group_options.patch` has the alternatives.

| | Workers' CPU per query, ms | Busiest worker's share of it | Workers' resident memory, GB | q01's p99, ms |
|---|---|---|---|---|
| A fixed group of three | 6.6, 4.7 | 24%, 25% | 4.0, 3.9 | 95, 100 |
| The least loaded of all workers, which all have it | 7.5, 7.3 | 4%, 4% | 6.3, 5.4 | 87, 149 |
| **A group that grows with its demand**, here to about 12 | 7.4, 6.9 | 11%, 12% | 5.2, 4.9 | 112, 136 |
| None of this page's changes, one run | 12.6 | 10% | 5.7 | 253 |

A fixed group is the cheapest, but three cores cap a view at about 700 queries per second, and its members would be the last of every large scan. Using all workers costs memory and a download on each for every commit,
however rare the queries. The growing group is between the two at this rate, and approaches each where that one is better. A lone session adds no demand, so it never meets a cold member.

## Each change

The same traffic on 16 workers with 8 sessions, one run of 5 s each, at a load of about 40. The workers' figure includes view maintenance and idle processes.

| Turned off | Tasks of q01 | Workers' CPU per query, ms | Coordinator's, ms |
|---|---|---|---|
| Nothing, two runs | 2.1, 2.0 | 7.2, 6.3 | 4.1, 3.5 |
| `replica_groups` | 4.0 | 8.4 | 4.3 |
| `chain_stages` | 2.1 | 8.7 | 4.7 |
| `scan_cache` | 2.1 | 7.0 | 4.7 |
| All three | 4.2 | 9.2 | 5.0 |

A chain keeps its stages, so a failure or a hedge falls back to the usual rules. Planning a small query as one stage would also save a task's set-up, but a stage has one scan, and a view's query often two.

The scan cache is keyed by a tree's digest and the ranges, so it needs no invalidation. A cache of whole plans was not built: its key would also hold the properties of each user's upload, and 31 dates times 400 plans seldom repeat between commits.

**A wrong estimate.** The first version priced a row group's opening as 20,000 rows with their output, and spread 24,000 rows over two workers.

## On an idle machine

`python -m bench.fixed_cost --server-cores 8` on 32 cores, three alternating runs of 4 s, or 8 s with 1,512 sessions. *After* also has admission in logarithmic time, whose own gain was not measured.

| Workers, sessions | | Queries per second | p99, ms | Coordinator's CPU per query, ms | Workers', ms | Retried, % |
|---|---|---|---|---|---|---|
| 2, 48 | Before | 1,167, 1,097, 1,105 | 57 to 64 | 1.9 to 2.0 | 2.5 to 2.6 | 0 |
| | After | 1,225, 1,430, 1,416 | 64 to 67 | 1.6 to 1.8 | 1.7 to 1.9 | 0 |
| 64, 48 | Before | 217, 191, 220 | 377 to 453 | 2.8 to 3.2 | 31 to 36 | 0 |
| | After | 1,132, 1,281, 1,059 | 176 to 192 | 1.3 to 1.5 | 3.0 to 3.6 | 0 |
| 8, 144 | Before | 930, 971, 992 | 247 to 267 | 2.0 to 2.1 | 5.3 to 5.7 | 0 |
| | After | 2,146, 2,301, 2,131 | 231 to 251 | 1.1 to 1.2 | 1.7 to 2.0 | 0 |
| 8, 1,512 | Before | 291, 197, 442 | 5,416 to 12,795 | 6.8 to 14.3 | 6.4 to 11.1 | 7 to 46; one run failed 29% |
| | After | 1,010, 1,537, 1,292 | 1,575 to 2,520 | 2.7 to 3.4 | 1.9 to 2.3 | 1.2, 0, 2.0 |

64 workers have 75 to 92% of the throughput of 2, from 17 to 20%. Two workers of one thread cannot use all 8 cores; against 8 workers, 64 have about half. These runs are short, so they include the group's growth onto cold workers,
which is the probable cause of the p99.

## What remains

- **With 1,512 in flight, throughput is 47 to 67% of that with 144, not 95%.** A query then costs the coordinator 1.5 to 2.2 ms more. A client probes its coordinator eight times in the first second of a call, and each probe takes a handler thread;
  at about 0.25 ms each that would be the whole difference. This was read in the code and not profiled.
- **The coordinator still has a thread per query**, up to 1,717. Removing it needs gRPC's callback API for `Execute`, and asynchronous authentication and head reads.
- Planning a scan of 60 TB still places every row group. It needs tasks that name subtrees.
- **The coordinator's growth from 0.8 to 2.0 GiB** is probably its uploads, which it keeps for 10 minutes within 1 GiB. 118 runs of q08 with at most 31 different uploads raised its resident memory from 225 to 1,070 MB, most of it in the first 51.
  Before that, 9,000 small queries had added 41 MB at a falling rate; a slow leak is not ruled out.
