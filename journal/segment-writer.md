# Segment writer

## Problem

Loading and compaction must turn any number of rows into Parquet files that hold one partition each, sorted by the cluster
columns and cut by row count and compressed size, in bounded memory and on all cores.

## Options

| Option | Outcome |
|---|---|
| `COPY ... (PARTITION_BY ...)` | Not built. It promises no order within a partition's files. |
| Sort into a staging table, then one `COPY` per segment | Not built. It materializes the rows again, and the cut must be chosen before the compressed size is known. |
| Stream one `ORDER BY`; encode row groups in parallel through the Parquet writer's batch interface; append them in order | Chosen. A row group is assigned to a file after it is compressed. |

Column ranges come from `min` and `max` over the finished file, so they describe exactly what a scan decodes, and a file
that cannot be decoded is never committed (nested columns have no range and are not read back).

## Measurements

A 32-core AMD EPYC with a load average of 38 to 62 from other work, so wall times are pessimistic and CPU times are the
better guide. Freight shipments, partitioned by month and clustered by `route_id`. `load` uses its default of 16 threads,
and its wall time includes storing the segments in Garage with fsync. The peer is DuckDB 1.4.3 on 16 threads, running
`COPY (... ORDER BY ...)` into one local zstd file.

| Input | Program | Wall, s | CPU, s | Peak RSS, GB |
|---|---|---|---|---|
| 10 million rows, three alternating runs | `load` | 6.3, 6.7, 5.9 | 18.5, 18.0, 18.8 | 3.5 to 3.9 |
| | peer | 5.9, 4.9, 5.4 | 18.1, 18.1, 21.8 | 4.6 to 4.8 |
| 20 million rows, one run | `load` | 20.7 | 59 | 5.0 |
| | `load --memory-limit 1GB` (1 thread) | 46.2 | 45 | 1.35 |
| | peer | 10.8 | 52 | 8.4 |
| 100 million rows, one run | `load` | 74.8 | 318 | 9.7 |
| `daily_plan.csv`, 2 GB, unsorted, one run | `load` | 15.8 | 63 | 3.4 |
| 4 rows | `load` | 0.25 | 0.3 | 0.08 |
| 1,000 files of one row | `load` | 3.7 | 3.8 | 0.1 |

In a profile of the 20 million rows, the calling thread took an eighth of the CPU time, and the largest single cost was
the kernel clearing new pages (12%).

File size for 2 million rows, each setting by itself:

| Setting | MB |
|---|---|
| zstd level 1, no Bloom filters (chosen) | 63.3 |
| zstd level 3 | 63.5 |
| Bloom filters | 64.1 |
| Parquet version 2 encodings | 59.7 |

Version 2 is not used yet because its effect on decoding speed has not been measured.

## Attempts to make it faster

With equal Parquet options, a load takes [1.31 times DuckDB's CPU time](../docs/benchmarks-storage.md). The profile of 20
million rows is flat: kernel 24%, Parquet encoding 20%, sorting 17%, compression 10%, decompression 6%, and no function
above 5%. Each change below was tried by itself on 10 million rows and 3 threads, at a load average of 60 to 130. Runs of
unchanged code took 27.5 to 32.5 s, so only the dictionary settings, which halved the time of encoding alone, are a clear
gain. None was kept.

| Change | CPU, s | Page faults, millions | Remark |
|---|---|---|---|
| None | 32.5 | 1.35 | |
| Dictionaries of at most 8,192 values | 28.4 | 1.18 | Shipments grow by 5.5%, and a column of 50,000 distinct strings 2.7-fold. The limit cannot be set per column. |
| That, with version 2 encodings | 26.1 | 1.15 | |
| Enough memory that the sort does not spill | 29.5 | 1.59 | Available as `--memory-limit`. |
| No allocator flushes | 31.1 | 1.35 | |
| One jemalloc arena that never returns pages | 31.5 | 1.02 | |
| Transparent huge pages for every large mapping | 38.5 | 0.35 | Kernel time doubled, but the disk also filled during this run. |
| Each sorted chunk copied into its row group at once | 28.2, 29.5 | 1.00 | Unchanged code beside it took 27.5 and 28.8. |

Wrong guess: that a quarter fewer page faults would save time. Decoding each finished file costs about a tenth, and stays,
because compaction replaces its inputs with that file.

## What failed

- DuckDB's Parquet dictionary treats `-0.0` and `0.0` as one value, so a column that starts with `-0.0` reads back with
  every zero negative. A row group that has a negative zero is now encoded without dictionaries.
- The encoder needs an open file, and `/dev/null` seemed harmless. DuckDB locks it, so a second process on the machine
  failed. Unit tests passed; compaction on three workers found it.
- The memory limit does not make DuckDB's sort safe for wide rows: 600,000 rows of 10 KB failed within 6 GiB on 16
  threads. The writer now starts again with a quarter of the threads, which loads them (11.9 s, 14.4 GB of RSS).
- Even on one thread, rows of 1 KB did not sort in 300 MiB, nor rows of 3 KB in 512 MiB. We blamed their width, and made
  a rewrite merge unsorted, with a warning, when its sort does not fit. The warning then appeared for 8 million ordinary
  shipments on a 3 GiB worker. The real cause: the sort reserves 81% of the memory limit, and the Parquet reader must fit
  in the rest. With the sort capped at a third, both wide inputs load, and the shipments merge sorted on a 2 GiB worker
  (22 s, 1.3 GB of RSS). The table above predates the cap; with it, 100 million rows took 82.8 s, 314 s of CPU and 9.0 GB
  at a load average of 68. The unsorted merge remains as a last resort.
