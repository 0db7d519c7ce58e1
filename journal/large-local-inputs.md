# A large local input: upload the relation, or avoid it

## Problem

The 2 GB daily plan has 27 million rows. Even as keys and opaque ids it compresses to 39 to 62 MB, which takes 16 to 25 s
on a 20 Mbit/s uplink.

## Measurements

`PYTHONPATH=tests python -m bench.large_input`: 8 million shipments, 2 workers, a client with 4 threads, a new session
for each run, three alternating runs. Bytes are counted on the socket. The machine was overloaded (load 30 to 100 on 32
cores), so times include waiting for a core; the first relation run also parsed the file.

| Query | Strategy | Seconds | Bytes up | Bytes down | Worker CPU ms |
|---|---|---|---|---|---|
| Totals by vehicle, one quarter | relation | 34.4 to 47.8 | 61,344,564 | 894 | 859 to 2,128 |
| | eager aggregation | 12.7 to 17.1 | 66,083 | 66,012 | 29 to 38 |
| The same for one week | relation | 30.2 to 36.8 | 61,344,564 | 898 | 926 to 1,219 |
| | local join | 5.0 to 9.3 | 3,222 | 239,102 | 6 to 9 |
| Membership | relation | 17.2 to 20.3 | 38,798,172 | 635 | 1,896 to 2,154 |
| | distinct keys | 0.7 to 2.2 | 1,955 | 273 | 46 to 48 |
| Small remote side | relation | 18.7 to 19.9 | 41,583,460 | 1,523 | 1,593 to 1,813 |
| | local join | 1.2 to 3.2 | 3,160 | 51,550 | 21 to 27 |
| Unique keys | relation | 33.5 to 36.2 | 61,947,243 | 876 | 3,517 to 3,936 |
| | every rewrite measured and rejected | 36.6 to 41.8 | 62,544,700 | 2,986 | 4,264 to 4,559 |

Eager aggregation moves 460 times fewer bytes but is only 2 to 3 times faster, because the client then builds a
90,000-value dictionary on one thread and joins 27 million rows itself (16 s of CPU, 1.7 GB). When nothing applies, trying
costs 5 to 19%.

## Decision

Keep both and choose per execution from measured sizes. q08 needs no choice: its filter leaves 4.6 million rows, which
compress to 7.5 MB, under the 16 MiB threshold. Its `s.weight_kg > p.planned_kg` also reads both sides, so eager
aggregation would be invalid.

- Remote sizes come from a `count` call before the download, never from an estimate. For reverse reduction we count rows
  under a `LIMIT`, not distinct keys: a distinct count over a fact table would cost more than the query.
- The design's reverse reduction downloads keys. Downloading the whole small side and running the plan locally turned out
  simpler and works for every join type, so it is tried first.
- The rewrites run on the id-encoded plan and rows, so the same decoding serves every strategy.

Small test data never reaches these paths. We fuzzed a build with the thresholds removed: it found reverse reduction
shipping a subplan that read a delim join outside itself. After the fix, 4,200 queries took these paths 1,882 times (32 of
them eager aggregation), and the only differing results were in queries with ASOF joins, which differ without the rewrites
too.

Not built: eager aggregation of `sum(p.x)` or `sum(s.y * p.x)`, which needs multiplication with DuckDB's overflow rules.

## Client memory

The client held every row with its strings, built the id dictionary on one thread, kept 4 bytes per row for it, and
decoded the whole upload again for each local plan. Peak resident MiB with all 27 million rows, 4 threads, one run each
of `python -m bench.large_input --seed 1 --uplink-mbit 10000 --repeat-count 1`:

| Query | First parse, before | After | Cached file, before | After |
|---|---|---|---|---|
| Totals by vehicle | 1,212 | 840 | 1,105 | 538 |
| Unique keys | 1,652 | 911 | 1,657 | 633 |
| Membership | 625 | 640 | 404 | 360 |
| Small remote side | 1,140 | 852 | 843 | 602 |
| Every column, with 27 million distinct notes | 7,218 | 1,714 | not measured | 1,527 |

- Threads replace opaque values with numbers as rows arrive. Alone (totals by vehicle without rewrites): 975 to 527 MiB
  and 15.6 to 9.2 s of CPU. A last pass renumbers them by first occurrence, so that the digest is repeatable.
- Values are kept in compressed blocks, and a column that is only carried stops being deduplicated after a million
  values. With the first change, the last query went from 183 to 43 s of CPU.
- The client estimates the distinct keys first, and deduplicates only if that halves the rows. Rejected rewrites used to
  add 569 MiB and 12 s of CPU to the unique keys; now they add no memory and 0.7 s. The loss is eager aggregation of
  nearly unique keys with wide other columns.
- Local plans read the encoded batches and use them as the probe side. This was not measured by itself.

With 16 threads the first parse then peaked at 1,350 MiB for the totals and 2,178 MiB for every column, which missed the
2 GiB target. Flushing DuckDB's allocator after the parse did not help (2,332 MiB).

### Compressed rows and a bound on threads

Peak MiB for every column, one run each on a loaded machine:

| State | First parse, 4 threads | Cached, 4 threads | First parse, many threads | Cached, many threads |
|---|---|---|---|---|
| Before (16 threads) | 1,714 | 1,527 | 2,178 | 1,682 |
| Compressed rows, from at most 16 threads (of 64) | 1,341 | 1,088 | 1,840 | 1,179 |
| Also at most 8 parsing threads (of 64) | 1,342 | 1,082 | 1,645 | 1,293 |

- The buffered rows took 864 MB. They are now blocks of the batch format without zstd, which omits constant bytes, and
  DuckDB's buffer pool can still spill them. The columns for 4 threads show this change alone. It has no measurable cost:
  q08 on the cached file takes 0.53 to 0.92 s of CPU time instead of 0.71 to 1.01 s, and 163 MiB instead of 248.
- Most of what further threads add is DuckDB's. Its reader frees its 32 MB buffers in file order, so one descheduled
  thread retains all later ones. Plain DuckDB aggregating the file peaks at 254 MiB with 4 threads and 877 MiB with 16.
  Only queries with a remote table are bounded. Their first parse is slower on more than 8 idle cores; we did not
  measure by how much.
- A smaller `buffer_size` was rejected without measuring, because the cache must not change the reader's behavior. Making
  fast threads wait for the slowest could deadlock, because DuckDB can suspend that thread's task.
