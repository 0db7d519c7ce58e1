# Cached uploads of Parquet files, and cheaper opaque ids

**Problem.** Only a filtered CSV file had a cached upload. A Parquet file was scanned, numbered and compressed for every
query and every reference. With its small tables in local Parquet files, TPC-H q10 at scale factor 3 took 3.8 s of client CPU
time, almost all for the opaque ids of 450,000 customers, to return 20 rows.

## What identifies an input

| Option | Outcome |
|---|---|
| Hook the Parquet reader's bind, as for CSV | Not built. Local-only queries would pay for the version, and Parquet needs no parsed copy |
| Read the versions during physical planning | Chosen. The reader that binding opened is dropped, or a file replaced in between would be stored under the new version |
| Trust the timestamps and the footer on every file system | Rejected: a write through a memory mapping can change neither |
| Always checksum where timestamps are unreliable | Rejected: a selective scan of a wide file is cheaper than its checksum. The checksums get a budget of 100 bytes per row |

The key covers a tree of deterministic operators, so a join of two files is cached too. A filter that DuckDB has pushed into the scan
is converted back to an expression and checked like any other, because it can call a UDF. A scan with a top-n operator's
dynamic filter is not cached.

## A wrong guess

The first version did not help q10 at all. Its two files are joined in the cluster on `nationkey`, so they share an id space. Such
inputs were never cached, and *all* their columns were numbered on one thread after the scan. Now only the shared columns wait.
The inputs are cached as one entry: ids depend on row order, so two entries from different runs could disagree.

## Results

Client CPU time in ms, from Python with four threads: the median and range of three alternating rounds, on a machine with a
load of about 60 on 32 cores. *Grouped* is q10's join and grouping. *Carried* only outputs four string columns, and shares no ids.

| Version | Grouped | Carried |
|---|--:|--:|
| Before | 2,493 (1,534 to 3,486) | 1,246 (1,041 to 1,404) |
| New numbering, cache off | 1,041 (640 to 1,701) | 756 (530 to 881) |
| Cache on, first query | 1,688 (1,226 to 2,121) | 1,178 (819 to 1,198) |
| Cache on, first query of a new process | 272 (227 to 289) | 196 (156 to 200) |
| Cache on, repeated | 18 (13 to 21) | 12 (11 to 17) |

The gain of *carried* without the cache comes from two changes that were not measured separately: a thread skips its private
table while nearly all values are new, and the shared table is prefetched. We rejected switching the private table off after a
number of misses, because it would stay off for a column with 100,000 values in millions of rows.

Equal inputs of one fragment are encoded once. For two references to a filtered file of 600,000 rows, the first query fell from
151 (137 to 197) to 100 (84 to 106) ms.

The first query remains expensive: hash table misses are a fifth of its profile, and writing the entry adds about half.
Columns that a unique grouping key determines would need no deduplication; that was not built.

## A task that waited for itself

A worker's task acquired its decoded inputs one at a time. If the second did not fit beside the first, it waited for the 10 s timeout,
and two such tasks could block each other. Passing the bytes already held would have cured only the first case. A task now
acquires all relations that can fit together in one step, and holds none while it waits.
