# Worker cache: Parquet or a random-access format

## Problem

A route plan matches 3.6% of the rows, in runs of a few rows. Every Parquet page holds some of them, so a selective read
of cached Parquet still decompresses every page.

All figures are CPU milliseconds from `bench/scan/run.sh` (9 million rows) on a shared, oversubscribed AMD EPYC virtual
machine. Versions were compared alternately or side by side; absolute values differ between tables.

## Options

| Clustered | q01 | q02 | q03 | q04 | q10 |
|---|---|---|---|---|---|
| Local zstd Parquet, DuckDB's reader with filter pushdown (`parquet` in the benchmark) | 616 | 622 | 517 | 776 | 833 |
| Transcoded columns, DuckDB's hash join, no key filter (`no_join`) | 155 | 257 | 88 | 12 | 518 |
| Transcoded columns, fused scan | 8.7 | 11.6 | 4.1 | 4.2 | 50 |

The first q01, which transcodes four columns, costs 976 ms, so transcoding pays off on the second query. The disk cache
holds the transcoded bytes. On a cluster, q01 over 16.7 million rows cost the workers 2,812 ms from the object store,
about 260 ms from disk after a restart, and 23 ms from memory.

## Details

- **NULL is the largest code.** A validity bitmap would be a second cache miss per run. Range filters then exclude NULL
  and grouping includes it without extra code. A column that spans all 64 bits has no spare code and becomes a dictionary.
- **Common divisor.** Timestamps in whole seconds need 20 fewer bits, which keeps a month within the 32-bit SIMD path.
- **The run index is a radix table over codes**, with a binary search inside a bucket when codes outnumber rows. One
  structure serves dense keys, sparse keys, strings (codes ascend in order of first occurrence) and ranges.
- **24-bit fingerprints per dictionary entry** let string keys use the SIMD bitmap test, so only candidates are hashed and
  compared. Clustered string join: 33.9 to 14.8 ms. Equality on a unique string column: 48.6 to 10.9 ms. The unclustered
  string join gained little (88 to 76 ms): verifying candidates misses the cache, and the join repeats the lookup.

## Eviction

LRU loses the whole working set to one scan that exceeds the cache. Segmented LRU promotes an entry on its second access,
which two overlapping scans supply. The cache instead evicts the lowest exponentially decayed access count and remembers
the counts of evicted entries. In the simulation in `eviction_policy_test.cpp`, 80 frequent entries of a cache of 100 all
survive 20 scans of 2,000 entries, and a new working set takes over within 100 passes. The alternatives were rejected by
reasoning and not built. [cold-and-capped-caches.md](cold-and-capped-caches.md) has the measurements under traffic.

## What did not help

Transparent huge pages: a gather microbenchmark improved from 7.3 to 4.5 ns per row, but whole queries only by 0 to 18%
(one outlier at 30%), and first-touch faults cost 3.5 ms per MB against 0.8 ms in this virtual machine. Not adopted.
