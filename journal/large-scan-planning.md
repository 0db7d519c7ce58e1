# Planning a scan of 250,000 segments

Planning listed every matching segment. Their entries take 2 GB when parsed, the cache held 512 MiB, and so every query read the whole tree
again. A profile in [manifest-tree.md](manifest-tree.md) had found no hot function in that traversal.

| Option | Result |
|---|---|
| Tasks name tree nodes, which workers expand | Not built. With placement by hash, every worker needs every leaf, 0.8 GB, and must rank the workers for every row group. Retries, balancing and the result cache all work on row groups. |
| Cache each node's placement on the coordinator | Not built. It still creates 150,000 tasks before the first starts, and a change of membership discards it. |
| **Plan from subtree statistics, and create tasks in batches** | Built. The planner needs only bounds and estimates, which references already hold. The scheduler reads 4,096 segments when it runs out of tasks. |

## Planning

`python -m bench.metadata.planning`: a real coordinator, etcd and Garage, with full-size segment entries and no segment objects. Times are the
planning phase of the query's profile, in wall milliseconds at a load average above 100: the first query of a new process, and the median of three more.

| | Before, first | Before, later | After, first | After, later |
|---|---|---|---|---|
| Group all segments | 20,241 | 16,983 | 628 | 16 |
| Join all segments to 50,000 keys | 23,416 | 14,591 | 464 | 36 |
| Top 10 | 16,712 | 16,620 | 319 | 6 |
| `count(*)` and `max` | 18,135 | 15,814 | 392 | 5 |
| A range of 10,000 segments | 548 | 6.5 | 23 | 1.3 |

The planner descends while at most 256 nodes of a level match. A lower limit would shorten the first query, and coarsen the estimates.
`count(column)` and a top-n with `NULLS FIRST` still read every entry, because subtrees have no NULL counts. So does a query that returns a
whole table, and the result cache key of a scan that consumes a large one.

## Dispatch

Batches move the work per row group off the path to the first task, but do not remove it. `build/bench/dispatch_benchmark` runs the scheduler and
serializes the tasks for 1.75 million row groups, with the entries in memory and workers that answer at once. CPU milliseconds, range of four runs:

| 40 workers of 64 threads | First tasks | All tasks | Bytes of a repeated scan |
|---|---|---|---|
| All tasks at once | 1,204 to 1,516 | 2,795 to 3,877 | 3.1 GB |
| Ranking workers with SIMD | 628 to 871 | 2,236 to 3,363 | 3.1 GB |
| And batches | 32 to 39 | 1,855 to 2,362 | 3.1 GB |
| And a checksum cache in proportion to a worker's memory | 24 to 36 | 1,618 to 1,780 | 0.2 GB |

On 1,000 workers, the first tasks take 50 to 75 ms and all of them 3.2 to 4.6 s. A month of the table, 10,000 segments, takes 50 to 71 ms on 40.
That is about 1 µs per row group on one thread, so the coordinator limits a scan whose row groups take under 2.5 ms on each of 2,560 cores.
Naming a known segment by an id, instead of by its description, is the next step.

## Key sets

Ranges from an upload had at most 32 intervals, and only for integers. The coordinator now sorts the uploaded keys and searches them with each
segment's bounds, if there are no more keys than segments. With more, few ranges are empty. Workers still receive and index a whole upload.
