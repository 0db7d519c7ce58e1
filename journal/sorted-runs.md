# Sorted runs

At 60 TB a commit has 288,000 rows, and a segment of 8 Mi rows holds five minutes of every route. A key then has about 6
consecutive rows, so a key set prunes no segment and no page. Compaction stopped at one segment. It now merges a partition into runs of many
segments. This replaces the limits, the idle rule and the priorities of `compaction-policy.md`; `run-merge.md` has the worker's side.

## Tiered or leveled, by day or by month

`compaction_simulator` runs the real planner on a year of commits (3.15 million), with 2% of the rows spread over the previous 30 days.
A month is 30 days. A merge takes 4 µs per row on each of up to 40 workers, and never waits for another merge. Replaced bytes are what 24 hours of
history keep in addition to the table, which grows by 82 GB a day.

| Policy | Rewrites per row: mean, p99, maximum | Replaced GB, mean (maximum) | Runs in today's partition | 7 days ago | 30 days | 45 days | 90 days |
|---|---|---|---|---|---|---|---|
| **Tiered, by day** | 4.04, 8, 9 | 331 (336) | 19 (37) | 13 (25) | 22 (36) | 3.3 (4) | 3.3 (4) |
| Tiered, by month | 3.98, 4, 10 | 326 (390) | 32 (66) | 36 (66) | 45 (64) | 37 (64) | 26 (29) |
| The same without a limit on a run | 5.83, 6, 9 | 479 (2,799) | 26 (50) | 25 (50) | 23 (44) | 14 (44) | 4.1 (5) |
| Leveled, by day | 15.8, 27, 45 | 1,296 (1,319) | 6.1 (10) | 7.6 (8) | 6.6 (7) | 5.0 (5) | 5.0 (5) |
| Leveled, by month | 16.9, 27, 39 | 1,382 (1,614) | 18 (33) | 22 (33) | 29 (33) | 29 (32) | 29 (29) |
| Tiered, by day, factor 5 | 4.91, 9, 10 | 402 (456) | 13 (27) | 16 (25) | 19 (30) | 3.0 (3) | 3.0 (3) |
| Tiered, by day, factor 20 | 3.05, 8, 9 | 250 (252) | 32 (63) | 13 (37) | 27 (42) | 3.0 (3) | 3.0 (3) |

Tiered with a factor of 10 is the default. Leveled has a third to a half of the runs in recent days for four times the rewrites, twice the
budget of 8, so it is behind `uses_leveled_compaction`. Query time under the two was not compared. By day, only late rows are rewritten more
than 4 times, because they start in runs of 200 rows; under 1% of all rows exceed 8.

Merging whole months costs two more rewrites and, on one day a month, a second copy of 2.5 TB. A run is therefore limited to 6 Gi rows, which leaves a monthly
partition with about one run per day. Days keep whole-day pruning exact, but their late rows make about 400 small runs in the last 30 days, and 4.1
merges per commit instead of 0.23.

## Wrong guesses in the idle rule

A day ends with incomplete tiers, and late rows arrive for 30 more days, so "no new segment" never holds. The planner compares
arrival rates instead, with segment ids as its clock. A run records the first and last id with which its rows arrived.

| Version | Mean and maximum rewrites | Cause |
|---|---|---|
| Runs that are being merged are hidden from the planner (70 days) | 5.40, 13 | While the newest rows were being merged, the rest of a busy partition looked idle. |
| They count as arrivals | 4.03, 13 | The day's large runs became idle before its last small ones, and were merged without them. Old days kept 4.1 runs. |
| An idle merge waits for neighbors on both sides | 4.04, 9 | Old days keep 3.3 runs. |

## Dividing a merge

| Option | Outcome |
|---|---|
| Column ranges of the segments | Not built. They cannot divide a composite or frequent key, and nested types have none. |
| Workers sample the key columns first | Not built. It adds a phase and reads the inputs' keys twice. |
| Each segment lists the first sort key of each row group | Chosen. The coordinator divides without I/O, for any key type. |

Rows are ordered by (key, segment id, row index), so a boundary can lie within one key, and a merge can stop at any row and continue
elsewhere. Keys that share their first 64 bytes fall into one range, which is slow but correct. Both neighbors decode a row group that a boundary
divides, so a range has at least 4 row groups per input run. The same bounds show when large loads do not overlap, such as parallel loads by
key range or a key that grows with time. Those count as one run and are never rewritten.

Large merges used to run at nice 19 and were aborted when a query wanted their memory. The full-rate writer needs 0.12 cores (28,800 rows a
second, 4 rewrites, 1 µs), and nice 19 gives a busy core's 1.5%, so a small cluster would never have caught up. They now run at nice 5, and
keep their finished rows when they yield.

## On real processes

- `bench.dense.run --slice 16000 --full-rate` ran the full-rate writer beside 150 queries in flight, on two workers of one thread and a shared machine. In samples
  every 15 s for 6 minutes, the backlog was at most 100 MiB and returned to 0 within 45 s, and the current partition had at most 14 runs. The run was stopped for lack of
  disk space, before its first merge of the second tier and before its answers were checked.
- 10.5 million rows that `ad3ebeb` had loaded became one run in the background, while 26 queries returned the right answer. Snapshot 1 stayed readable.
- The history checker found no violation in two schedules with 34 crashes and stalls at the six fault points of compaction. Two more were not triggered within 8 s.

## Not solved

- A correction that touches every range repeats the whole merge. If such corrections arrive faster than a merge finishes, it fails after 8
  attempts. Carrying the new deletions over to the outputs would fix that.
- The finished ranges are known only to their coordinator, so its failure repeats the merge.
- The planner's clock stops when a table stops receiving commits, so the last partition keeps its incomplete tiers until `splitplan compact`.
