# What broke on 21, 51, 200 and 1,000 machines

The final figures are in [release-scale-results.md](release-scale-results.md). Most failures below had not appeared with 128 worker
processes on one machine, where the network is free, all workers are equally fast and one Garage process serves all.

## Checking answers without the data

Plain DuckDB cannot rerun tens of thousands of queries on 7.7 billion rows. Row i depends only on i and the seed, so the
checker regenerates the rows on another machine, afterwards. It keeps cumulative totals per route and date, which reduces
an answer's check to 50,000 array lookups. For the sample, DuckDB runs the unchanged SQL on the 3.6% of the rows that
match one analyst's plan. We rejected per-host partial queries, because they would test our rewrite of the SQL.

## 10 workers of 8 cores, 1.9 billion rows

**A load ran at 140 MB/s with idle loaders.** Each coordinator sent every segment to one Garage node, which hashes and
replicates it; those nodes used up to 1.3 cores and the others 0.45. Objects of 16 MiB or more now go to an endpoint chosen
by their key. We did not time that change by itself.

**Throughput fell as load rose.** Task CPU times predicted 109 queries per second. Three of the four client hosts saw 26
per second with 20 of their queries in flight and 19 with 100, while the workers were 52% busy. Stack samples showed:

- Hedging fired on queueing delay, for 18% of the queries. A hedge read a cold row group from the object store, and tasks
  blocked on those reads filled the limit on started tasks. Hedges now need a silent worker (`hedging.md`).
- One machine lost a quarter of its time to other tenants and bounded every query (`split-placement.md`).
- A worker with dozens of runnable tasks was at most 82% busy (`traffic-scheduling.md`).

With the new run queue, warm second copies and none of those three fixes, the whole cluster ran 49 queries per second.

**Workers crashed.** DuckDB destroys a plan's operators in creation order, so the group table's destructor read the freed
expressions of the operator that it replaced. Tests of single queries passed, because nothing had reused the memory.

**`deploy up` hung for ten minutes** when all hosts restarted together. We killed it before we saw where. Garage's log showed
a dropped connection, and its command line was the only call without a timeout, so it now has one.

## 129 workers of one core, 1 billion rows

**40 Garage nodes did not start in 60 s.** Each readiness attempt told every peer to reconnect, which broke the calls of the
39 other launchers. The first node, run alone, finished in 9 s. The launcher now adds only missing connections, and 40 nodes
start in 53 s.

**258 small loads committed at about one per second.** A commit writes a manifest and then swaps the head. With the object
store saturated and 20 coordinators competing, some commits reached their 60 s timeout, and their loads stored the segments
again. We used larger loads. See `competing-commits.md`.

**Throughput was 20 to 50 queries per second with the median worker 35% busy.** Loads of 4 million rows left segments just
under the final size, so compaction was rewriting the table. Four workers were saturated, and the one that we profiled was
compacting. Every query waits for its slowest worker. A stall in the relays (`relay-tree.md`) was found afterwards, and we
could not separate the two causes.

## 927 workers of one core, 2.8 billion rows

**The catalog collapsed when 800 workers started at once.** Its three one-core members were saturated with over 4,000
connections each, 52 workers were registered, and it had not recovered after three minutes. Leases of 6 s need 620 renewals
a second, and each `deploy up` also polls the whole membership list. With leases of 40 s, starts spread over 50 s and
`deploy up --timeout 1`, all 927 registered in 49 s. We changed all three at once. `catalog-overload.md` has the fix.

**Cold caches collapsed the object store.** With 150 queries in flight and empty caches, no query finished in 70 s. Forty
one-core Garage nodes had up to 3,300 connections each, and even manifest reads timed out. The first query completed 115 s
after the clients stopped. Warming the table with 8 concurrent queries over narrow date ranges then took 100 s. Nothing
limited the cluster's total of concurrent reads; see `object-store-overload.md`.

**Warm, it ran 50 queries per second with workers 27% busy and coordinators 33%.** A third of the queries had a retry with no
fault injected. We suspect probe timeouts on a network that delays the first packet to a new peer, but had no time to confirm it.

**About 1,000 queries in flight broke client connections.** 52 of 955 requests failed, most with a keepalive timeout, and 35
of them in one session. The likely cause is that a ping queues behind the session's uploads on a 20 Mbit/s link. Throughput
had also fallen in the 10 s before the workers were killed, for a reason that we did not find.

## 40 workers of 4 cores, 7.7 billion rows

Three replicas left each worker an 8 GiB disk, and we gave 7 GiB of it to the cache, expecting little spilling. We also raised
`large_query_delay_factor` to 50 to protect short queries. Both guesses were wrong. Long queries then waited about 80 s, their
batches spilled, and the disks filled. Short queries still took 1.7 s at the median, while Garage used 0.4 cores per host and a
profile showed Parquet decoding, so the caches were still loading or evicting. Throughput was 22 queries per second; the task
CPU times on 10 workers predict 54. The run should be repeated with larger disks before any tuning.

The full disks did expose a defect: a rewrite that could not create its directory failed as `INTERNAL`
(`final-promise-check.md`). The five-minute queries took 230, 344 and 373 s, with right answers. The short p99 was 5.8
times the unloaded one, and rose 4.5 times after a worker was killed.

## 10 workers of 8 cores, second series

One round each, 1.92 billion rows, 150 in flight. Other commits landed between the rows, so no gain is isolated. Only the last
row's answers were checked.

| Change | Queries/s | Short p50 and p99, s | Workers busy |
|---|---|---|---|
| `922ebe8` | 72 | 1.01 and 1.69 | 40 to 82% |
| [Shares inversely proportional to the backlog](split-placement.md#a-higher-gain) | 87 | 1.00 and 1.69 | 67 to 88% |
| Backlog averaged over 0.25 s, [delay factor 30](traffic-scheduling.md#on-many-machines), 10 slots on 8 cores | 118 | 0.46 and 2.0, in 19 s right after the warm-up; 0.85 in the last 10 s | 74 to 87% |
| `dbb2f81` with delay factor 30 on other machines: cheaper scans and joins, 8 slots | 146 | 0.31 and 0.60 | |

We expected 10 slots to fill the last 15%. They did not: with 10 to 20 runnable threads, the kernel of these machines often
left some cores idle.

## 905 workers of one core, 4.5 billion rows

The mass start and the cold start no longer collapsed, on default settings. Retries fell from 30% of short queries to 1.7%,
and killing 5% of the workers no longer showed in the p99. Throughput was 54% of the 40-worker baseline. Workers used a third
of their core, and a third of the short queries still had a cache miss after three minutes. A query waits for the
slowest of its 200 to 700 tasks, and that worker differed from query to query. Narrower shuffles and stable relays
(`large-cluster-stalls.md`) were committed minutes too late for this run.

1,500 queries in flight had passed on 200 machines, and we expected the same here. It collapsed (`overload.md`).

## 40 workers of 8 cores, 7.7 billion rows

Throughput was first 86 queries per second, 59% of 10 workers'. Nine queries cost 3.5 to 5.5 times as much CPU time on four
times the data, but q09, which shuffles about 300 million rows, cost 11 times as much: 85 s, or a third of all task time. It had
one partition per thread of the cluster, so its batches shrank to 1,600 rows and its fetches grew with the square of the worker
count. With at most 96 partitions it cost 43 s, and throughput was 104 per second, on caches that were also warmer. We tried
no other value. Nearly alone on the cluster, q09 took 1.7 s with 320 partitions; we did not time that with 96, where it may be slower.

Task time alone now bounds the ratio at 80%: 1,780 ms per query against four times 357. This run's machines also lost much
time to other tenants.

Three weaknesses showed. `failover.md` has the fixes for the last two.

- The five-minute queries and the recorder lowered throughput from 86 to 62. The profile gives DuckDB's operators, which those
  queries use, over a fifth of the samples. Background queries get one slice in 20, but a slice ends only at a yield point.
  They now get [a share of the time](traffic-scheduling.md#background-time-instead-of-slices).
- Three workers killed at once failed 116 queries as `WORKERS_CRASHED`. Their tasks were retried on another of the three, and the
  rule against queries that crash workers cannot tell that from two crashes in turn.
- A coordinator that is paused, or cannot reach the catalog, holds its queries for about the length of the fault.
