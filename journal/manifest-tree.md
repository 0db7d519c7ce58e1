# The manifest tree and garbage collection

With its block checksums, the description of a 240 MB segment takes over 2 KB, so a flat manifest of 250,000 segments would
exceed 500 MB per commit. A log of deltas makes commits small but makes a reader replay them. Neither was built: the
format is a copy-on-write B+ tree with up to 32 entries per node.

| Choice | Reason | Cost |
|---|---|---|
| A commit's nodes are inside its manifest object | One PUT per commit and one GET per new head, whatever the tree's height | An object stays until its last node is superseded |
| The order is partition, then commit order | Subtrees have narrow time ranges, with or without `--partition-by` | Pruning on the cluster key happens only in the leaves |
| Underfull nodes are not merged | A removal reads no siblings | Sparse leaves after large deletions |
| History is also in the catalog | Time travel and listing snapshots are one range read | About 500 bytes per commit until its batch id expires |
| Collection keeps every object of a writer that committed after the horizon | It traverses one tree instead of reading 8,640 manifests | That writer's abandoned uploads live for the retention period |
| A commit ends its writer's lease | Otherwise `gc` could not reclaim a fresh segment for a lease TTL | One commit per lease |

## At scale

`PYTHONPATH=tests python -m bench.metadata.run scale`, on three etcd members and Garage with fsync. The tables were built
by real commits of 40 segments, each with a full-size description and a one-byte object. The history is synthetic: the
records that expiry leaves after 3.15 million commits (a week, 60,480) were written to the catalog and the object store.
The benchmark process plays the coordinator. Medians of three alternating runs on a 32-core machine with a load average
of 65 to 100, before the fix in [object-store-client.md](object-store-client.md).

| | 2,500 segments, 31,500 commits | 250,000 segments, 3.15 million commits | Ratio |
|---|---|---|---|
| Commit p50, ms | 45 (44–66) | 66 (53–105) | 1.46 |
| Commit p99, ms | 74 (73–96) | 104 (96–198) | 1.41 |
| Pin and find 500 segments, cached, ms | 6.8 (6.6–7.2) | 7.5 (6.8–7.6) | 1.10 |
| The same, uncached, ms | 132 (112–156) | 154 (115–169) | 1.17 |
| The same in a new process, ms | 166 (149–179) | 271 (219–281) | 1.63 |
| Peak memory after that, MiB | at most 50 | at most 50 | |
| Catalog keys and values, MiB | 15 | 29 | |
| Garbage collection, s | 0.6 | 44 (40–48), in 122 MiB | |
| Find all segments, uncached, s | 0.4 | 37 (36–43), in 1.7 GiB | |

The last two rows grow with the table. Background collection therefore idles for 50 times its duration. A query that
prunes nothing copies every segment's description on the coordinator, and the cache holds only part of such a table.
Streaming segments to the scheduler, and moving the block checksums into the segment objects, would fix that.

A profile with 25,000 segments (3.4 s and 253 MiB to find them all) showed no cheaper fix. A traversal costs Garage about
2.3 s of CPU for its ranged reads. In our process the kernel takes 28%, libc 24%, the SDK and libcurl 20%, and no function
more than 5%.

Sharing the descriptions instead of copying them later took the peak from 1.7 GiB to 1,121 MiB. Parsing each node into an arena
took it to 1,000 MiB, and the CPU time of a collection plus a listing from 48 and 50 s to 40 and 40 s. Wall times of 17 to 50 s
were too noisy to compare. Block checksums are about 440 MiB of what remains, and moving them would change the format.

## Checking the tests

Six safety conditions were removed one at a time, and a unit test failed for each: the writer's lease in the swap, the
pin condition on the horizon, the recheck when a pin advances, the fence check before an acknowledgement, the fence check
before a deletion, and the exclusion of live writers.

Expiring batch ids by age alone would let a forward clock jump turn a retry into a double write. The latest 10,000 are
therefore kept regardless of age.
