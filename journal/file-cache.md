# Caching parsed CSV files on the client

**Problem.** Sniffing and parsing a 50,000-row file costs about 40 ms of CPU, as much as the remote part of a short
query. The 2 GB file costs seconds.

## Options

- **Convert the file to Parquet at bind time.** Rejected without measuring, because it changes results: DuckDB raises a
  conversion error only for columns that a query reads, `INSERT` makes the reader parse the target's types, and `LIMIT`
  would pay for the whole file.
- **Record what DuckDB's reader yields (chosen).** The bind hook wraps the reader. A scan that reaches the end publishes
  its columns, in file order, in the batch codec. A later bind takes the schema from the entry. The entry keeps the
  reader's cardinality estimate, not the true count, so both runs get the same plan.

CPU ms with 4 threads on a heavily loaded machine, aggregating two columns of the small file, and four columns of the
2 GB file under q08's date filter:

| | 1.3 MB | 2 GB |
|---|---|---|
| Plain DuckDB | 37 to 49 | 8,385 to 9,196 |
| Wrapped, not recording | 48 to 69 | 6,736 to 8,877 |
| First query, recording | 41 and 83 | 10,305 and 11,190 |
| Cached | 3.4 to 12, typically 5 | 1,032 and 1,152 |
| Cached, with block bounds | | 263 to 291 |

Without bounds, the second query was only 10x faster than the first; with them it is 35x. They help because this file is
roughly in date order. Recording adds about a quarter to the large scan, so only queries with a remote table record.
The second row is mostly noise: timed alternately on one thread, three medians of 30 local-only queries on the small
file were 35.2, 35.4 and 34.6 ms without the extension, and 35.7, 35.2 and 35.2 ms with it.
The large entry takes 414 MB, since the codec does not dictionary-encode strings.

## Invalidation

Size and modification time miss an edit within one clock tick, or one that restores the time. Small files are therefore
checksummed at every bind (about 6% of a cached query's profile). For 2 GB, reading the file again would cost about as
much as the cached query, so large files rely on the change time, which a program cannot set, and are not cached while
it is within one tick of the present. A write to an already dirty page of a shared mapping updates no timestamp, so
recording first starts writeback, which write-protects those pages.

That was wrong on tmpfs, which has no writeback: a mapped page stays writable, and the cache served old rows. Overlayfs
can have tmpfs below it, and network file systems cache attributes, so large files are now cached only on an allow list
(ext4, XFS, Btrfs; only ext4 and tmpfs were tested). Checksumming them elsewhere was rejected, because local-only queries
would read the file twice. The reader also reuses the bytes that its sniffer read before the flush, so recording binds it
again afterwards.
