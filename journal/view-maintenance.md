# Storing and maintaining materialized views

A view must equal its table in every snapshot, cost a query no planning time at 250,000 segments, and survive compaction,
which rewrites each row several times. All figures are from one 32-core AMD EPYC machine under a load average of 90 to 185, so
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
| `load` latency, s | 2.4, 2.7, 1.7 | 2.3, 1.8, 1.6 | 2.6, 2.2, 1.6 |
| Slowest `load`, s | 3.0, 4.6, 2.5 | 3.1, 2.5, 3.3 | 4.9, 2.9, 1.8 |
| Cluster CPU per commit without queries, s | 1.17, 1.15, 1.20 | 1.59, 1.64, 1.81 | 1.30, 1.47, 1.46 |
| Stored MB per commit | 12.7, 12.7, 12.7 | 16.3, 16.8, 16.8 | 16.8, 16.8, 16.8 |
| Aggregate query, CPU ms | 14.1, 14.3, 14.6 | 9.4, 8.2, 8.6 | 4.2, 4.7, 4.7 |
| Filtered query, CPU ms | 7.7, 7.6, 7.1 | 4.6, 4.3, 4.5 | 2.0, 2.0, 2.8 |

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

One worker thread, on 31.4 million rows of one day of the 1/64 slice, 15,625 routes:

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

## Damage

A query that fails on a view segment is planned again without views, within the same call. Two schedules of the history checker
with 42 triggered faults, 10 of them the deletion or corruption of every view segment, had no violation and no failed read in 1,986 reads, of
which 86 used a view.
