# Views that create themselves

## Problem

Without views the disks cap the main job at about 15 queries per second, and a view existed only if an expert made it. Five
views made for the freight queries answered none of 236 unseen dashboard queries. `suggest` read a history that holds minutes at
peak, and 8 of its 15 proposals served statements that ran once.

## Decisions

The alternatives below were rejected by reasoning and not built, unless they have figures.

| Question | Chosen | Rejected |
|---|---|---|
| What is recorded | Sums per scan shape that halve every 4 days, 1 MiB of shapes per coordinator | A longer history, which grows with the traffic |
| Across coordinators | The leader asks its peers. Each process also checkpoints under its own id, so nothing is loaded at startup and nothing counts twice. | One shared object, which needs conditional writes; the catalog, which every query depends on |
| The cost of a scan | Rows scanned times columns, as measured while no view served the shape | Task CPU time, which no longer shows the base cost once a view exists, and includes joins that no view saves |
| When to create | The saving so far, times `min(scan_count / 4, 32)`, exceeds the build and the upkeep of the same period | The saving so far alone: q03 would wait for about 600 executions. A rate times a horizon: three runs of an exploration look like hundreds a day. |
| Small tables | No scan counts as cheaper than 2 million values, and a build has a fixed cost of 1,000 such scans | A minimum table size |
| Generality | A view counts as at least 1/24 of the budget, so among small views the one that answers the most wins | Saving per byte alone, which takes a month, a week and a day view of the same keys |
| Sizes | A bound for uniform keys. Only a view that is selected with an optimistic size and whose bound exceeds 0.2% of the rows is sampled. | Sampling all 48 candidates in each pass |

The constants of the build's cost are from the table in [view-maintenance.md](view-maintenance.md#builds-are-queries).

## Measurements

Slice 1/12,000 (30.6 million rows), two workers of one thread, three clients in a closed loop, no writer, one run each, on a machine
with a load average of 100 to 150. `scan_overhead_value_count` was 10,666, the default scaled from the slice 1/64. Each figure is a mean over
requests with other plans and literals, whose answers were equal with and without views. The mix lacked q08 and q09.

| Query | First read a view after, s | Rows scanned without views | With | Task CPU ms without | With |
|---|---|---|---|---|---|
| q01 | 77 | 782,453 | 1,045 | 14.8 | 3.2 |
| q03 | 94 | 210,727 | 38,583 | 10.3 | 6.4 |
| q04 | 92 | 755,945 | 2,007 | 20.6 | 2.8 |
| q05 | 89 | 139,922 | 1,181 | 8.9 | 4.7 |
| q07 | 77 | 1,566,280 | 533 | 29.4 | 3.4 |
| q10 | 110 | 30,553,762 | 41,500 | 174.6 | 5.2 |

The five views took 1.05% of the table: totals by route and day, and by route and carrier; the lost rows; the top 100 by route and month, and by
route and week. The monthly top 100 came first, and was dropped once the weekly one had superseded it.

**Missed: the dashboards of the ad hoc tuning half read 62% of their rows, not 20%.** That was after 180 s of 17 of its templates on the same cluster,
with eight views of 3.9%. a01, a04 and a05 read under 1%, and a02, a08 and a09 31% to 55%. a03, a06 and a10 need customers by day. The slice has
143,000 rows a day for 200,000 customers, so that view hardly reduces it; at 1/64 its bound is 0.5% of the rows. One view by quarter was created and never read,
probably because a scan's row count includes whole segments, which understates the edges of its range.

Not measured: the slice 1/64, the peak, the share of upkeep beside a writer, and the cost of the loop for traffic that never repeats.

## Corrections

A correction discarded every part that it touched, which at 60 TB is a month of a monthly view.

| Option | Assessment |
|---|---|
| Store negative rows, and merge them later | Every query would have to remove the groups whose count is 0, also below `DISTINCT` and semi joins. |
| Keep a stale part, and repair it after the commit | Needs a new state in the format, and queries scan the part's rows until the repair. |
| Recompute the affected groups from the table | Exact for every view, but reads a whole partition for a view without the cluster key. It remains the way to keep floating-point sums and deleted extremes. |
| **Subtract before the commit, and replace the affected view segments in it** | Chosen. It needs no new stored state, and its fallback is the old behaviour. |

The deleted rows are the same file with the complement of its deletion vector. Their view rows are stored with one more column, which the
part's segments read as NULL, so that one scan reads both.

Three deletions of 20 scattered rows from a table of 5 million rows with four views, on two workers of one thread and a busy machine, first with the new build and then with the old:

| | `6fb4b1f8` | With subtraction |
|---|---|---|
| Latency of `load --replace-where`, s | 0.43, 0.51, 0.64 | 0.97, 0.91, 1.19 |
| Rows still covered by two aggregate views and a projection | None | All |
| By the top 100 per route and week | None | None |

The top-rows view stores about 5% of these rows, so a deletion of 20 probably hits one, and at this size one part covers the table.

## Compaction and large tables

A merge of a covered and an uncovered run discarded the covered one's part. Background merges now combine only runs that the same views cover.
A build that commits during such a merge can still cause a discard.

A view without a time key now links parts up to an eighth of its table instead of 2 Gi rows, so q10's view at 60 TB should have 8 to 16 times its least size
instead of 340 times. Without a limit, one discard would uncover the whole table. A part's size follows the workers' threads instead of their number, and is no longer capped at 2 Gi rows.
Only the planner's unit tests cover these sizes.

## Fuzzing

`fuzzer.views --first-seed 501 --seed-count 6 --change-count 24 --query-count 50` found no difference in 7,200 queries. 3,252 read a view and 546 an automatic
one, and 42 parts were corrected. Two more seeds, in which most changes were corrections, had no difference in 1,500 queries and 93 corrected parts.

## First builds under load

On [ten separate workers](time-at-0a57eda3.md), the advisor waited for minutes for samples that queued behind long queries, and 310 s of peak load built a third of two views.

`python -m bench.dense.view_builds` gives worker CPU nanoseconds per base row, for 24 million rows in 14 days on two workers. Each cell is one run at a load average of about 85. The cold builds
run in this order, and each downloads only the columns that the earlier ones lacked.

| View | Cold, before | After | Warm, before | After |
|---|---|---|---|---|
| By route and day | 144 | 88 | 39 | 21 |
| By route and carrier | 57 | 79 | 32 | 57 |
| Lost shipments | 347 | 307 | 34 | 23 |
| Top 100 by route and week | 94 | 81 | 91 | 75 |

**The floor is the download:** about 400 of the 555 cold nanoseconds, and most of that is `tracking_code`. The queries themselves download the columns of the days that they read.
The first and third warm figures are mostly the fixed cost of each query's write task. The second view got slower here, because its two windows are now merged.

| Change | Reason, and own gain where it was measured |
|---|---|
| Samples run on their own thread, and a pass waits 5 s for them | A view of known size is created even if no sample ends. |
| Samples and first builds are urgent | They get about half of a worker instead of 15%. |
| Only the newest rows that the scans read are urgent | 31% of the slice for the top 100, and 63% for the lost rows. The rest is cold and read by nobody, so it runs a quarter of the time on the share for maintenance. |
| A table's new views share windows of 4 Mi to 64 Mi rows per thread | All read a segment at about the same time, so it is downloaded once even if the disk cache is small. |
| A task covers many periods if its output is small | A daily view of the slice took 214 queries. This is the gain of the first and third view. |
| A threshold per run for the top 100 | Its query alone took 40, 44 and 43 ns per row without, and 30, 29 and 28 with it. |
| A query counts after 5 s | A scheduler can defer q10 for minutes, which also deferred its view. |

**Not built: one query with several results.** Each view has its own fused kernel and a scan fuses one, so the views would share only the read of the cached route, time and charge columns.

With 150 queries in flight and the writer, on the slice 1/12,000 with two workers, the three batches of views were created 62, 77 and 87 s after the first query, and each was built within 4 s. The first 60 s are
`min_recurrence_seconds`. That is one run, whose answers were not checked, with 7% of the slice 1/64's rows per worker.

**A failure.** The first version never finished the top 100. `VisitTree` tests all children of a node before it enters one, so counting rows through it skipped recent subtrees.
The earlier code had the same defect, but hid it by moving on to older rows.

**A wrong guess:** upkeep is small, so it can run as an ordinary query. On 40 overloaded workers a view stayed at 99.7% for over 90 s, and its 25 million uncovered rows cost each query 105 to 140 ms against 2 to 8 ms for the view.
The probable cause is that the first build ends at 99%, and the scheduler deferred the rest. The upkeep of an urgent view is now urgent too. Its effect there is not measured.

## Dashboards on more rows per day

The 62% above came from the slice's size. `python -m bench.adhoc.view_rows` has 1.7 million rows a day, but only 14 days, which is less than many of the ranges. After 150 s of the tuning half from one client, nine views took 4.0% of the table,
and 150 dashboard requests read **6.9%** of the rows that they read without views, with equal answers. a08 found no view, and a07 read 68%; the others read under 8%. The advisor's choices were not changed for this.
