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

## The encoded upload

With the file cached, q08 in a new process still took 0.53 to 0.92 s of CPU time to scan and encode 4.6 million rows. The
cache of uploads was in memory, and a query that parsed the file did not add to it.

- **Store only the digest.** The dictionaries of opaque ids are needed to read the result, and the batches if the cluster has
  evicted them. Not built.
- **Store the whole encoded input as another entry (chosen).** It gets the entries' checksums, permissions and eviction. The
  first query stores it once its scan has published the parsed entry, which proves that the file did not change.

`python -m bench.large_input --query q08 --uplink-mbit 10000`, each query in a new process, at a load of about 250 on 32 cores:

| Round | First, s | Second, s | Ratio | First, CPU s | Second, CPU s | Ratio |
|---|--:|--:|--:|--:|--:|--:|
| 1 | 14.28 | 0.78 | 18 | 16.44 | 0.095 | 173 |
| 2 | 11.53 | 0.33 | 35 | 10.78 | 0.059 | 183 |
| 3 | 7.29 | 0.66 | 11 | 10.53 | 0.090 | 117 |

The second query sends 3 KB instead of 7.5 MB, and the workers use 0.19 to 0.33 s of CPU time for it. As another user, who must
send the upload, it took 0.78 to 0.87 s, and 0.13 to 0.14 s of CPU time.

The key at first included the serialized expressions as they were. Those hold their offsets in the statement's text, so
editing the select list missed the cache. A test found that, because `EXPLAIN ANALYZE` stored a second entry.

## Invalidation

Size and modification time miss an edit within one clock tick, or one that restores the time. Small files are therefore
checksummed at every bind (about 6% of a cached query's profile). For 2 GB, reading the file again would cost about as
much as the cached query, so large files rely on the change time, which a program cannot set, and are not cached while
it is within one tick of the present. A write to an already dirty page of a shared mapping updates no timestamp, so
recording first starts writeback, which write-protects those pages.

That was wrong on tmpfs, which has no writeback: a mapped page stays writable, and the cache served old rows. Overlayfs
can have tmpfs below it, and network file systems cache attributes, so timestamps are trusted only on an allow list (ext4,
XFS, Btrfs). The reader also reuses the bytes that its sniffer read before the flush, so recording binds it again
afterwards.

### Other file systems

At first, large files were not cached at all outside the allow list, which excluded every container's root file system.

- **Extend the list.** Overlayfs forwards timestamps and `fsync`, but `statfs` does not reveal whether its upper layer is
  tmpfs. ZFS was not available to test. Rejected.
- **Take a read lease**, which fails while any process has the file open for writing. It cannot detect a mapping that is
  created later. Rejected without building it.
- **Checksum the content (chosen).** This had been rejected because local-only queries would read the file twice. They do
  not if the checksum is computed only when recording, or when an entry with equal size and timestamps exists.

A semi join with one day of the 2 GB file, with 4 DuckDB threads on a loaded machine:

| | Client CPU, ms | Wall time, ms |
|---|---|---|
| Overlayfs, first query (parses and checksums twice) | 8,021 | 3,025 |
| Overlayfs, next three queries | 561 to 592 | 146 to 157 |
| ext4, cached | 25 to 33 | 33 to 39 |

Three edits of a 20 MB file through one mapping were each detected on ext4, XFS, Btrfs, tmpfs, and overlayfs over ext4 and
over tmpfs.
