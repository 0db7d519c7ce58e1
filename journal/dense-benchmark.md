# Measuring at the density of 60 TB

The current figures are in `docs/benchmarks-dense.md`.

## Drawing a slice

A table gives each route of the slice slots in proportion to its share. Row r draws a slot, and a shipment id within the r-th interval
of the full table's ids. The freight macros compute the other columns from that id, so the checks of `bench/scale` apply unchanged.

Compacting a slice from 10 s commits would take hours. The loader instead writes one run per day, and the late rows in intervals that
shrink geometrically with age. That approximates the simulated compaction's 19 runs for the last day, 15 for the last month and 4 before.

## What the run on 131 machines showed

We expected about 25 core-seconds per short query, and measured 197, no better than `ad3ebeb`'s 188. The kernels need 0.43 ns per row of q01,
but its tasks took 12.7. The figures are not like for like, because `ad3ebeb` reads whole columns outside its tasks; its worker processes
used 76 core-seconds per completed query on the slice 1/64, and the new ones at most 7 on the slice 1/128.

- One profile of a worker, early in the run, had half of its samples in the kernel. Notifying the virtual disk alone took 9%.
  Later, each one-core worker made 5,700 read calls per second, and one had over 600 threads.
- A row group has about 36,000 matching rows, or 15 us of q01's kernel. On one machine, its cache lookups and allocations cost several times that.
- q03 and q04 read a few output rows from many row groups, and cost 3 to 4 times more task time per matching row than before.
- q04 and q02 count as large queries here, which probably explains a short p99 of over ten times the median.

This led to [direct, batched reads](direct-reads.md).

## What went wrong with that run

- A rehearsal on 8 machines loaded 50 MB/s per loader. Twenty loaders and 64 one-core Garage nodes reached 19 MB/s each, so a load took 12 minutes instead of 5.
- To save time we started the second deployment's Garage on the busy storage hosts. It was not ready after 200 s, twice: with the new launcher, whose peer
  monitor kept closing connections to live peers, and with `ad3ebeb`'s. Both times an admin call on the first node exceeded its 20 s timeout.
  That left time only for the slice 1/128, and none for building views.
- The rehearsal covered only `ad3ebeb`. The new code's cost on virtual disks would have shown on two workers an hour earlier.
- The machines were released before one client host's records had been copied.

## The slice 1/64 at `452093b`

- **Loading** took 526 s on 54 loaders of 8 cores, each with its own coordinator. The 56 Garage nodes of 2 cores seem to have been the limit:
  a sampled one was 5% idle, and a sampled loader about half idle.
- **Warm caches were not warm.** `bench.dense.warm` left 7.5 to 9.7 GB on each worker. In the first 3 minutes of traffic, workers then wrote
  about 30 MB/s each, up to 15 GB on a sampled one, and the cluster completed about 20 queries in 2 minutes. We take these for the second copies of hot columns,
  which compete with queries for a worker's only core. The one-machine benchmark hides this, because it waits for an idle cluster first.
- **`suggest` needed about 190 s for its estimates**, beside the last queries of that traffic. One estimate had a single-task stage of 135 s, and another one of 56 s.
- **`--apply` builds one view at a time**, and in one sample half of the workers were idle. Its first view, q02's by day, had covered 31% of the rows after
  about 150 s and was heading for 5 GB. We dropped it and created seven views concurrently, with definitions that `suggest` had given on smaller slices.
  The daily totals and the lost shipments were complete after about 60 s.
- **We expected views to raise the throughput of the mix, and after two minutes they did not.** Completions per 15 s were 164, 382, 221, 165, 110, 34, 41, 40, 53 and 62.
  In a closed loop, the 11% of the queries that no view helps (q06, q08 and q09) end up in nearly all slots. From 60 s on, q01 to q05 had p99s of 1.1, 3.5, 2.9, 6.0 and 2.8 s,
  and q06 of 148 s. Those three queries are the next bottleneck: in the first traffic, single running queries had used 25 to 119 s of CPU time.
- Without views, workers were still writing about 10 MB/s each 2 minutes after the window. We did not separate spills from cache fills.
- No time remained for `--merge-on`, the replacement of a worker, half the cache memory, or a second slice that would separate the fixed cost.

## Figures of `ad3ebeb` and `452093b`

Each column is one window on the slice 1/64: 8.30 billion shipments with seed 22, on 40 shared AMD EPYC virtual machines of one core and 4 GiB,
with TLS, 400 sessions, 150 queries in flight and a commit of the slice's rows every 10 s. `452093b` had sorted runs (225 GB), 56 Garage nodes of two cores,
three coordinators and 30 ms to the clients. `ad3ebeb` ran earlier on other machines of that kind, with arrival order, 64 Garage nodes of one core, four coordinators and no added delay.

**No window reached a steady state.** q06, q08 and q09 wait for minutes and gradually take the query slots, so throughput falls.
Latencies and costs are those of the queries that completed in the window, which understates the tails.

| | `ad3ebeb` | `452093b` without views | With views | Required without and with views |
|---|---|---|---|---|
| Window, s | 0 to 267, mostly ramp-up | 60 to 270, after earlier traffic | 0 to 150 | |
| Queries per second | 0.33; 0.6 in the best minute | 4.7; 3.1 in the last minute | 8.5; 3.3 in the last minute | 5x: 14x by the means, 5.2x by those minutes |
| Short p50 and p99, s | 189 and 267 | 3.0 and 190 | 2.3 and **103: missed** | With views, a p99 of 3 |
| p99 of q01 to q06, s | | 16, 50, 8, 179, 4, 230 | 9, 18, 12, 19, 7, 148 | |
| Completed q08 and q09 | 0 | 0 | 1 | |
| Task CPU time of q01, q02, q03, q05 and q06, s | 1.6, 6.3, 1.0, 0.4, 5.7 | 0.68, 2.9, 0.43, 0.16, 4.7 | 0.04, 0.70, 0.30, 0.03, 4.3 | |
| Full-scale core-seconds per short query except q04 | 188 | **95: missed** | **43: missed** | 25 and 2 |
| The same for q04 | 139 | 218 | 41 | |
| Disk reads per worker, MB/s | 255 | 103 | 34 | |
| Disk bytes / bytes of the values needed | About 50x | At most 1.4x | | 3x |

- No query of `452093b` failed. Of its 3,244 answers, 3,041 were checked by totals and 26 whole against DuckDB, and all were correct. `ad3ebeb`'s 85 totals were correct.
- Core-seconds scale all task time by matching rows, so they scale fixed costs too, and exclude CPU time outside tasks. The worker processes used 3.4 times
  the completed queries' task time without views, and 7 times with them. That includes unfinished queries and cache fills.
- The seven views (about 1.9 GB, 0.8% of the table) were **created explicitly, not by `suggest --apply`**, which [was too slow](#the-slice-164-at-452093b)
  for the time available. `suggest` had proposed each on a smaller slice: totals by route and day, week, month or carrier; q02's totals and the top 100 charges by route and month;
  and the lost shipments. Building them concurrently took 303 s. No view helps q06, q08 or q09, and q06 is about 60% of the 43 core-seconds.
- The first traffic after `bench.dense.warm` completed about 20 queries in 2 minutes, while workers were still filling their disk caches.
- Not measured at this size: half the cache memory, the loss of a worker, and `load --merge-on`.

## Compaction stalls behind view builds

In the 30-minute run of the full-rate writer, compaction committed six batches in the first 2 minutes, and then nothing until the traffic ended.
The workers had no active merge call. The coordinator's stacks were in `RunViewQuery`: a batch of merges commits together with its outputs' view parts,
and those builds are queries, which a saturated worker delays by their size. Single stages took up to 257 s, and a batch needs builds for ten views.
The delay feeds itself, because each commit adds 31 segments that queries then scan.

It is not fixed. The candidates are a reserved share of the workers for the builds that a commit waits for, and committing a merge without its parts after a timeout.
The run predates `b4a3970`, which removes one priority inversion. We do not know whether the stall in an earlier fault run had this cause.

A second known fault also remains. A correction makes a batch repeat only the key ranges that it touched, but the whole batch is discarded after nine conflicts.
Corrections that arrive faster than one range is merged can therefore keep it from committing.
