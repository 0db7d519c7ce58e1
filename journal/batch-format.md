# The batch format

## Problem

Uploads, exchanges, results and the client's file cache need one column format. On a 20 Mbit/s uplink 100 KB take 40 ms,
so bytes matter for every new 50,000-key plan. Every worker decodes every upload, so decoding time is multiplied by the
worker count. An upload is also untrusted input.

## Options

`make build TARGETS=batch_format_benchmark`, then `build/bin/batch_format_benchmark SQL...`. Cells are bytes, then CPU
milliseconds to encode and to decode: the best of five runs on one thread of a loaded machine. All use zstd level 1,
except the fast batches. The Parquet times include running a statement, about 1 ms.

| Input | Byte planes, compact | Byte planes, fast | DuckDB's `DataChunk::Serialize` | Parquet v2 |
|---|---|---|---|---|
| q02's upload, 50,000 rows in file order | 231,517; 1.6; 0.2 | 600,114; 0.5; 0.1 | 452,558; 5.8; 1.7 | 240,242; 5.1; 1.9 |
| The same, sorted by key | 142,761; 1.3; 0.3 | 600,114; 0.6; 0.1 | 329,454; 4.6; 1.4 | 149,427; 6.0; 1.3 |
| q08's upload, 5.35 million rows | 8.7 MB; 106; 20 | 39.2 MB; 66; 9 | 10.6 MB; 233; 88 | 13.1 MB; 568; 61 |
| 500,000 shipments, all columns | 12.2 MB; 85; 39 | 33.1 MB; 33; 15 | 20.2 MB; 118; 89 | 14.5 MB; 270; 50 |

## Decision

Byte planes: one stream per byte position of a column. They are the smallest and, among the compressed formats, the
fastest in every row. Parquet comes close in size, but takes 3 to 5 times as long to write, and workers would have to
parse untrusted Parquet. Exchanges use the fast variant.

## Fewer bytes for a new plan

Message bytes of a whole query with a never-seen 50,000-row file:

| Query | Before | With the changes below |
|---|---|---|
| q03, keys only | 126,589 | 37,759 |
| q01, keys and regions | 149,860 | 61,033 |
| q02, also an integer and a DOUBLE | 465,293 | 144,913 |

- **Sorting by the join key, with delta coding,** saves 89 KB in each: 5.8 bits per key instead of 20. A Roaring bitmap,
  which the design proposed, takes 100 KB for these keys and cannot hold duplicates or further columns. The client sorts
  ranges of 262,144 rows, so the work is parallel and its memory bounded.
- **Doubles as scaled integers** save the other 231 KB of q02. We planned a dictionary for them, but did not build it:
  scaling needs no hash table and also covers prices with many distinct values. A batch is scaled only if every value
  keeps its bits, so one NaN or negative zero disables it for that batch.

Sorting always was a mistake for q08, whose file repeats each block of 2,048 routes for every day, which zstd already
exploits. The worker decoded the sorted rows in 141 to 148 ms instead of 109 to 110, and indexed them no faster. The
client now encodes the first range in both orders and sorts only if that saves a tenth.

One trap: ranges were first sized by `ColumnDataCollection::SizeInBytes`. Upload sizes then differed between runs of one
query (9.1 to 10.2 MB instead of 8.4 to 9.0), which defeats the upload cache. They now depend on row counts only.

Side effect: an input with many duplicates can compress below the 16 MiB at which the client deduplicates it. 27 million
route ids take 0.7 MB, and two workers spend 1.1 s of CPU on them once.

## Cheaper exchanges

The encoder transposed all byte planes before it found the constant ones, and sent a status or category as plain strings. It now
finds constant planes in one pass, and gives up to 255 inline strings one-byte codes. In alternating runs, q09 with a forced shuffle
took 360 and 356 ms of task CPU time before, and 297 and 351 ms after (medians of nine, on a loaded machine). That is within the
noise, and the two changes were not timed apart. By calculation, a shuffled claim takes 8 bytes instead of 14.5.

## A version for the exchange

Workers of release 0.1.0 cannot read those codes, so a cluster of mixed releases failed with `INVALID_BATCH`. Raising the protocol
version would have named the cause, but would also have refused released clients, which never receive the codes. Nodes therefore
have a separate exchange version, and a mismatch fails the query with `VERSION_MISMATCH`. The cost is that queries fail during a
rolling upgrade. Scheduling only on workers of the coordinator's version would shorten that outage; it was not built.
