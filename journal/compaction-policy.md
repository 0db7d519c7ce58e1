# The compaction policy

`sorted-runs.md` has since replaced the size limits, the idle rule and the priorities below.

A commit every 10 s adds 8,640 segments a day to the partition that queries read most. Without compaction, only 300
commits of 500 rows on 5 million rows (up to 600 segments per query) made the six short queries take 1.6 to 3.3 times the
worker CPU time of the same rows loaded at once. That is about 40 µs per segment and query.

The first design sorted a partition's segments by size and merged similar ones. It was dropped before it ran: in a table
without partitions it merges unrelated days, which widens every time range and defeats pruning. The policy merges only
neighbors in commit order, when there are enough of them and the result is a multiple of the largest.

A simulation of 8,640 commits gave the mean (maximum) number of small segments and the rewrites per row. Uneven batches
have 1 to 2,000 rows, and every hundredth up to 100,000.

| Segments, growth factor | Batches of 10,000 rows | Uneven batches | Merges, uneven |
|---|---|---|---|
| 8, 4 | 7.5 (15), 3.4 | 14.5 (39), 3.6 | 1,073 |
| **8, 3** | 6.9 (13), 3.5 | 10.0 (24), 4.8 | 1,158 |
| 8, 2 | 6.2 (12), 4.2 | 7.6 (21), 5.9 | 1,188 |
| 4, 3 | 5.4 (11), 4.3 | 9.3 (22), 4.5 | 1,739 |
| 4, 2 | 4.7 (9), 4.7 | 6.1 (15), 6.2 | 2,427 |

The first choice was a factor of 4. In the unit test with uneven batches it reached 42 segments; 3 reaches 30, with 4.4
rewrites per row instead of 3.6. More eager settings save little, and each merge's output is a cache miss for the next query.

## Why a day of real commits fell behind

The first run of 8,640 real commits was stopped at 3,327 with compaction lagging. The guess was that merges were too slow.
But in a run of 1,000 commits the passes took about half a second, and when everything was idle q03 still read 107 segments
where a single load gives 4. Its worker CPU time was 2.2 times as high. The policy had nothing left to merge.

The simulation above lets no commit happen during a merge. In a cluster, a merge's output gets its `segment_id` when it
commits, after the segments that arrived meanwhile. Those few then lie between two larger segments, and never become 8
similar neighbors. When the partition stops receiving rows, they stay.

| Change | Effect |
|---|---|
| Give the output an input's `segment_id` | Not built: ids would no longer be unique, and a merge can have several outputs. |
| Plan again without the largest remaining segment, until 8 remain | With 5 commits during each merge, at most 20 segments instead of 66, at 5.2 rewrites per row instead of 4.7. With uneven batches, 19 instead of 30. |
| Merge an idle partition if that rewrites at most 256 Ki rows per eliminated segment | In the unit test, each finished partition ends as one segment. A late row does not rewrite a large partition. |
| Download a merge's inputs 8 at a time | Not measured by itself. |

A partition is idle after 32 later segments for each partition that could be merged. A fixed count would make every
partition idle under a writer that appends to thousands of them in each commit.

The [whole day](../docs/benchmarks-storage.md) now ends with 46 segments in q03's 22 partitions. One attempt failed after
about 7,000 commits because other jobs filled the disk.

## Large segments

Any merge whose result was final used to qualify. Parallel loads of 4 million rows, just under the final size, therefore made
compaction rewrite a whole table to halve its segment count, during traffic (`many-machines.md`). The growth factor of 3 now
applies to those merges too, so that table is not rewritten at all. We rejected lowering the final size instead: a steady writer
would end with many more segments, each with shorter runs of the cluster key.

Rewrites ran at nice 5, which takes a quarter of a core from one runnable query thread, and every query waits for its slowest
worker. Nice 19 takes 1.5%; both are the kernel's weights, not measurements. It had been rejected because a starved rewrite holds
memory that queries wait for, and a thread cannot raise its priority again. Such a rewrite now stops after 2 s instead. Merges
below 8 MiB stay at nice 5, because they remove the fresh segments that slow every query.
