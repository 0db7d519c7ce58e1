# Full and replaced object store disks

## Problem

1. On a full disk, Garage 2.2.0 acknowledged a truncated block, so `load` succeeded and its commit was unreadable.
2. `deploy up` reported a host with an empty disk as ready. Replacing three disks in turn lost every block.
3. An object without blocks gave a retryable error after 456 s.

## Acknowledging only what is stored

| Option | Assessment |
|---|---|
| Check the free space first | Not built. The disk can fill after the check, and S3 has no such call. |
| Read each object back | Chosen. It works on any store. It also repairs content that Garage deduplicates against a damaged block, because the read discards that block and the repeated write stores it. Alone it is too weak: an endpoint serves a block from any replica, so one intact copy passes. |
| Make Garage fail the write | Also chosen. Garage misses the error of `write` but checks that of `fsync`, so a preloaded library repeats the first from the second. The write quorum then counts only complete blocks. Delete this part with Garage 2.3.0. |

Deleting an object writes metadata, so the library also preallocates up to 64 MiB beyond the end of LMDB's file. With no free
byte, a restart, a query, `table drop` and `gc` succeed in `tests/object_store/test_disks.py`. A `load` on a full disk still
repeats its upload for most of a minute before it fails.

Three alternating runs, with one Garage node, on 32 shared cores at a load average of about 30. The new build also replaces
listings with HEAD requests in a commit, so the first row does not isolate the read-back.

| | `ad3ebeb` | With both mechanisms |
|---|---|---|
| `Commit`, mean of 20, ms | 33.3, 22.5, 31.7 | 29.6, 29.6, 31.4 |
| `PutSegment` of 400 KB, mean of 20, ms | 35.2, 22.5, 31.7 | 31.1, 32.7, 35.8 |
| Load of 256 MB, s | 3.89, 2.72, 3.62 | 3.36, 3.36, 3.12 |
| Its CPU time in Garage and the coordinator, s | 4.80, 4.13, 4.69 | 5.45, 5.94, 6.18 |

The latencies differ by less than the noise. The servers' CPU time per loaded byte grows by about 30%, or 5 s per GB, and
each byte crosses the network once more.

## Catching up

An old disk cannot be told from an ordinary restart, so the launcher repairs after every start of a replicated node: first the
tables, on all nodes because each only pushes its entries, and then the node's blocks. That visits every block, and its duration
on a large store was not measured.

- An empty resync queue is no criterion, because the queue also holds checks that are due later. The workers' states are used, with
  [further evidence](bugs/interrupted_catch_up_counts_as_complete.md).
- An empty list of block errors is none either. An interrupted upload can refer to blocks that no node received, and a block that all
  replicas lack would keep every host from becoming ready. Both kinds are ignored.
- A host with data catches up from the peers that run, so that it can restart during another host's outage. Its status
  [fails until it has copied from all](bugs/replaced_disk_held_last_replica.md). An empty disk needs all peers.

## Lost content

For an object without blocks, Garage sends status 206 and closes the connection, exactly as a broken network would. The client
reports `CORRUPT_OBJECT` only if every endpoint truncates the body but completes a listing, 12 times in a row and for 5 s. A
timeout, a 503 or an unreachable endpoint stays retryable. One endpoint in front of a Garage cluster of more than three hosts
can still be misjudged while all hosts of a block are down.

## Fault runs

`python -m fault.runner DIR --seed 15 --fault-count 300`, on one shared machine with 32 cores. The schedule has 8 faults that fill
object store disks during writes, and 6 that replace all three disks in turn. One such replacement took 27 to 51 s.

The first run preceded the scrub. All 300 faults triggered, and the checker found no violation in 3,919 batches, 11,442 reads
and 107,447 polls. The runner itself failed after the final reads with empty caches, on a command that did not exist yet, so its
history was checked separately.
