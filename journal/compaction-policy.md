# The compaction policy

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
