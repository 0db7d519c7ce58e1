# Storing and maintaining materialized views

A view must equal its table in every snapshot, cost a query no planning time at 250,000 segments, and survive compaction,
which rewrites each row several times. All figures are from one 32-core AMD EPYC machine under a load average of 20 to 185, so
CPU times and bytes are comparable and wall times are noisy.

## Which parts a query reads

| Option | Result |
|---|---|
| Each query tests each part's base segments for liveness | Rejected on paper: linear in the segments. |
| Covered id ranges in the manifest | Rejected on paper: creation walks the whole tree inside its commit, and every manifest repeats the ranges. |
| **Each commit maintains a tree of the uncovered segments** | Chosen. |

A new view's uncovered tree is the table's own root, so creation, rollback and time travel need no traversal. A query prunes two
ordinary segment trees. Its parts are a function of its snapshot, so the snapshot in a resume token already names them, and the
result cache already names segments. The price is one more tree update per view and commit. A manifest stores equal nodes once,
which merges the trees of views that are equally complete. A table of 250,000 segments with a view was not measured.

## Compaction does not rebuild parts

A compaction keeps the rows of each partition, and concatenated parts are a part. Its commit therefore unites the parts of its
inputs and assigns them to its outputs. Without corrections, each row is read once per view, however often it is rewritten.

Uniting is transitive: with late rows, a part over two partitions eventually joins everything in both, and one correction then
discards it all. Builds and merges therefore track the connected sets of partitions, and do not join two sets above 2 Gi rows.
Segments of one period are exempt, or a monthly view of a daily table would never shrink. So at 60 TB one corrected row
uncovers a month of a monthly view. Keeping the daily parts below the monthly one would avoid that, but a daily top-100 part takes
30 MB for 31 million rows, about 3% of their size, and the budget for all views is 5%.

## Per run, or a delta in every commit

`python -m bench.dense.view_maintenance --commit-count 20 --interval 4` commits 288,000 rows at a time over all routes, with late
rows, to an empty table with a daily aggregate view and a filtered projection. Both queries run directly after
each commit, which is the worst case for parts that follow it. Each cell has three alternating runs; latencies and query times are medians.

| | No views | Per run, after the commit | Delta in the commit |
|---|---|---|---|
| `load` latency, s | 1.6, 1.3, 1.7 | 1.5, 1.8, 1.6 | 1.4, 2.0, 2.5 |
| Slowest `load`, s | 2.2, 1.5, 3.6 | 2.3, 2.2, 2.6 | 2.2, 2.5, 3.8 |
| Cluster CPU per commit without queries, s | 1.34, 1.27, 1.30 | 1.91, 1.89, 1.82 | 1.79, 1.72, 1.77 |
| Stored MB per commit | 12.7, 12.7, 12.7 | 16.8, 16.8, 16.8 | 16.8, 16.8, 16.8 |
| Aggregate query, CPU ms | 11.4, 10.6, 11.1 | 7.6, 7.6, 8.1 | 5.1, 4.5, 5.1 |
| Filtered query, CPU ms | 6.1, 6.0, 5.8 | 3.9, 3.8, 3.4 | 2.6, 2.7, 2.5 |

The delta wins on CPU time, and its added latency is within this machine's noise. It is still off by default
(`builds_views_in_commits`): it makes every append wait for workers, which were idle here and are not at peak, and the query gain
lasts only until the background part is committed. Commit latency at peak was not measured. Twenty commits hold few rows per route,
so the aggregate view hardly reduces them, and the stored bytes say little about its final size.

**Wrong guess: new rows can wait for their compaction.** The first version left them uncovered for up to two minutes, and ran one
task per partition and view. But late rows give each commit a small segment in each recent partition. With the earlier compaction
and 12 commits, in one run:

| | No views | Per run, delayed | Delta |
|---|---|---|---|
| `load` latency, s | 2.4 | 2.5 | 4.4 |
| Cluster CPU per commit, s | 1.24 | 2.59 | 4.59 |
| Aggregate query, CPU ms | 15.3 | 16.3 | 10.3 |

The views gained nothing, and the fixed cost of tasks exceeded that of the write. Now one task covers many small partitions within the
2 Gi bound, all views of a table share one commit, and the leader polls every 250 ms. These changes were measured only together.

**A race.** A compaction whose inputs were all uncovered first built parts from its outputs. If maintenance covered the inputs
meanwhile and merged them into a large part, the commit discarded that part. It now builds only from inputs.

## Building and merging

The first builder read Parquet from the object store. One worker thread, on 31.4 million rows of one day of the 1/64 slice, 15,625 routes:

| View | CPU s | Rows | MB |
|---|---|---|---|
| Totals by route and day | 2.3 | 15,625 | 0.19 |
| Totals by route and month, from the daily view | 0.05 | 15,625 | 0.13 |
| By route, month, service level and transit hours | 8.7 | 5.2 million | 21 |
| Lost shipments | 3.3 | 62,771 | 1.5 |
| Top 100 by route and month, DuckDB's window | 32.0 | 1.6 million | 30 |
| The same behind the workers' rank filter | 8.6 | 1.6 million | 30 |

**Wrong guess: a view segment above 4 Mi rows is final.** The third view exceeds that in one day, so it would never have become
monthly. View segments now hold one row group. The planner orders those of a period by key, and merges neighbors if their key ranges
suggest that a quarter of the rows are duplicates. Merging ends because each merge reduces the overlap or the segment count. A large
view whose first key has only a few values shows no overlap, and stays unreduced.

On the 1/16,000 slice, the eight views of `suggest --apply` took 3.9% of the table's 699 MB, in 1 to 6 segments each.

## Builds are queries

On separate machines with 207 million rows per core, that builder had not finished the first view after 150 s. Each view downloaded and
decoded its columns again, and ran DuckDB's operators. A monthly view was written by day and then merged.

| Option | Assessment |
|---|---|
| One task builds all views from one download | Not built. It still downloads 23 of 27 bytes per row, and needs 1.4 GB for 32 million decoded rows. |
| Each worker stores view segments for the row groups that it caches | Not built. Row groups are placed by hash, so a day would yield 40 small segments. |
| **A part is a query with `ORDER BY`; workers store ranges of its result** | Chosen. It reuses the cache, the kernels, the shuffle, spilling and retries. |

A task's size is then bounded per worker, so a part covers a whole period at once. Worker CPU nanoseconds per base row, on five days of the 1/192 slice
(63 million rows, three one-thread workers), in one run each. Both changes were measured only together.

| View | From Parquet | As a query | Object store's CPU, before and after |
|---|---|---|---|
| Totals by route and day | 76 | 10 | 57, 4 |
| By route, day, service level and transit hours | 265 | 185 | 52, 18 |
| The same by month, from the daily view | 267 | 116 | 28, 8 |
| Top 100 by route and month | 240 | 88 | 110, 5 |
| Lost shipments | 119 | 67 | 93, 15 |
| By route and carrier | 117 | 31 | 42, 3 |
| All | 1,084 | 497 | 382, 53 |

- That run still downloaded the row groups that balancing moved to a second worker. Initial builds now use first choices only; its own gain was not measured.
- What remains follows the output: the second view has 15% of the table's rows, and each is hashed, sorted and encoded. A third of the top 100 is `date_trunc`, which the rank filter evaluates per row.
- **It costs small commits more.** The two views above add 0.59 s of CPU time per commit, against 0.47 s with the first builder in earlier runs.
- A build is discarded if compaction replaces one input. Late rows keep compacting the small runs of 30 partitions, so those runs get a separate task. This was reasoned, not observed.
- The coordinator compares the stored row count with the query's, because a worker of an earlier release would answer the request with no segments.

**A correction still uncovers a whole part.** On the 1/5,000 slice, which is far below the bound of 2 Gi rows, one `--merge-on` row uncovered 6% of the largest view, 42% to 89% of five
others and all of the five smallest. After 70 s and 45 s of worker CPU time, two were still incomplete; maintenance pauses between its updates.

## Damage

A query that fails on a view segment is planned again without views, within the same call. Two schedules of the history checker
with 42 triggered faults, 10 of them the deletion or corruption of every view segment, had no violation and no failed read in 1,986 reads, of
which 86 used a view. With builds as queries, `fault.runner --seed 31 --fault-count 30 --filter 'view|(kill|pause)\w* worker'` triggered 29 faults, and had no
violation and no failed read in 807 reads, of which 43 used a view.
