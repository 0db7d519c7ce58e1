# Key indexes as views

## Problem

One tracking code without a date took 24 s cold and 2 s warm on the slice 1/64, because every row group can hold it. The
[index per column chunk](secondary-index.md) needs the whole column first, and then a read per row group.

## Options

| Option | Bytes per row | Reads of a cold lookup at 1/64, and at 60 TB | False row groups | Assessment |
|---|---|---|---|---|
| A Bloom filter per row group, stored with its segment | 2; 4 | 1,038 and 217,500 | 7.5 and 1,574; 0.14 and 30 | The reads follow the table's size. |
| The same, with 2,048 filters interleaved by block | 4; 6 | 5 and 850, of 128 KiB | 0.14 and 30; 0.01 and 2.3 | As good, and its build needs no sort. But each compaction must rewrite 8 GB of interleaved filters or leave its outputs uncovered, and it needs a new object type and reader. |
| A projection of the key, sorted | About 12, estimated | One row group per part | 0 | Over the budget of 20%. Not built. |
| **40 bits of the key's hash, its day and its cluster key, sorted by the hash** | 4.4 | One row group per part: about 8 and 730 | 0.008 and 1.7, computed | Chosen. |

`python -m bench.experiments.row_group_filters` measures the filters' false positives with 32 million probes, and computes their reads. It is a model outside the product.

A candidate states values of a row and not its position, so compaction and corrections never touch the index. As a view, it has builds, merges, coverage, repair and budgets already.
It has no period, unlike a daily view, because a lookup reads one row group of each part.

The coordinator reads the index with a query of its own, and prunes row groups by their key bounds. Rewriting the plan into a semi join was rejected on paper:
a key filter on the route does not prune by day, so one code would read a row group of each of 214 days.

## Measurements

`python -m bench.dense.key_lookups`: 24 million rows in 14 days of the slice 1/1280, two workers of one thread, `SELECT *`, three alternating rounds at a load average of 110 to 150.
Cold is the first query after a restart without cache files. Warm is the median of nine lookups that have run before.

| Codes | | Cold, s | Its worker CPU time, s | Warm, ms | Its worker CPU time, ms |
|---|---|---|---|---|---|
| 1 | Without the index | 2.8, 2.5, 2.8 | 3.2, 3.1, 3.2 | 48, 33, 49 | 67, 49, 43 |
| 1 | With | 0.75, 0.81, 0.73 | 0.32, 0.43, 0.43 | 24, 23, 19 | 5, 4, 4 |
| 10 | Without | 5.2, 5.6, 5.0 | 7.4, 7.5, 6.9 | 46, 53, 45 | 50, 48, 50 |
| 10 | With | 3.7, 3.7, 2.5 | 3.3, 4.3, 2.6 | 38, 40, 33 | 23, 23, 20 |

The index took 15.8% of the table. The slice 1/64 was not measured.

## What remains

- A cold match costs the download of its whole row group, about 0.3 s of CPU time for 12 columns. So a new code is fast only if that row group is cached.
- The build takes 1.1 to 1.3 µs per row, against the 400 ns that I guessed. Its profile is that of the general distributed sort, with no symbol above 11%. The keys are uniform, so a radix partition would need no sample and no sort keys.
