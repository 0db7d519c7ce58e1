# Selective joins of two large tables

These filters were replaced by [the radix join](radix-join.md).

## Problem

At 1.9 billion rows, q09 shuffles 38 million claims and 35 million shipments, of which 2% match. At 15 s of CPU time it was
the largest item of the weighted mix. With the shuffle forced at 100 million rows (`max_broadcast_bytes` of 20 MB),
DuckDB took 42% of the profile, mostly in its hash join, and `memmove` and `ColumnWriter::AppendRows` 17%.

## Options

- *A Bloom filter before the shuffle.* At 8 bits per key, sending it to 40 workers costs 40 bytes per key, more than
  shuffling the row. Not built.
- *Bloom filters inside the join's task* (chosen). The task buffers its probe side while it builds a filter, filters the
  build side with it, and filters the probe side by the build rows that remain. The exchange is unchanged, but the hash
  table shrinks to about the matching rows. A filter that passes most of its first 65,536 rows is no longer applied.

The exchange also stopped slicing each chunk once per partition, and copies strings of up to 12 bytes with a constant length.

## Result

Task CPU time fell from 555 (524 to 600) to 288 (271 to 332) ms, median and range of 9 runs on an oversubscribed machine.
The changes were timed only together, in a build that also had sorted uploads. By the profiles, DuckDB's share fell from
about 230 to 55 ms, and the filters add 20. A join in which every row matches pays for the filters and the buffer without a
gain; that cost was not measured. The rest is mostly encoding and copying batches.
