# Task sizes and the coordinator's fixed cost

All figures: 50 million shipments, 4 workers of 4 threads, on a 32-core AMD EPYC virtual machine with a load average of
35 to 90 from other jobs. Variants alternated, three runs each. Only differences within a table are meaningful.

## How small a task should be

The model assumes 0.5 ns per key-filtered row, 5 ns per other row, 1 ms to start a task and 20 ns per row of a hash
table that each task builds. A task does at least four times its fixed cost. `row_cost_factor=8` tried smaller tasks:

| Query | Tasks | Worker CPU, ms | Coordinator CPU, ms | Latency, ms |
|---|---|---|---|---|
| q01 | 5 | 22.1 to 24.6 | 7.0 to 8.1 | 29 to 31 |
| q01 | 13 | 35.9 to 36.9 | 9.6 to 10.4 | 52 to 58 |
| q02 | 6 | 47.0 to 48.2 | 8.5 to 10.0 | 38 to 43 |
| q02 | 18 | 64.7 to 76.6 | 11.7 to 14.2 | 65 to 68 |

A further task costs about 2 ms, twice the assumption. A row of q02 also costs about twice the assumption, so the ratio
holds and the constants stay. Latency on an idle machine was not measured.

Partition counts follow the size of the scanned sources instead of cardinality estimates, and adjacent partitions are
merged once their row counts are known. An estimate that is too low could not be corrected afterwards.

## What did not reduce the fixed cost

Coordinator CPU per q01 with 8 clients, in ms:

| Variant | Runs |
|---|---|
| Baseline | 4.9, 5.1, 5.3 |
| gRPC without its EventEngine client and listener | 4.6, 4.7, 5.8 |
| mimalloc | 4.7, 5.2, 6.4 |
| gRPC minimal filter stack | 4.9, 5.0, 5.9 |
| channelz off | 5.0, 5.1, 5.9 |
| Pin on the query's thread | 4.8, 5.0, 5.6 |

The mimalloc row is probably void: conda-forge's build [does not replace malloc](peak-profile.md#what-failed) when it is
preloaded. No difference exceeds the noise. The profile is flat: gRPC's I/O threads take 32%, starting worker calls 13%, reading
their results 11% and planning 16%.

We expected to hide the pin's latency behind planning, on a second thread. But planning needs the snapshot at its first
scan, creating the thread took 3% of the CPU, and the median latency was the same without it (31 to 43 ms against 30 to
43 ms). It was removed. Polling for cancellation after every task result took another 3%, and now happens every 25 ms.

## Fan-out

A scan of 300 small segments, median of 15, one run:

| Workers | Coordinator CPU for a grouped count, ms | Its download, bytes | Download of about 1,000 unordered rows, bytes |
|---|---|---|---|
| 4 | 16.5 | 222 | 4,320 |
| 16 | 15.3 | 222 | 4,410 |
| 64 | 39.7 | 222 | 4,438 |

Downloads stay flat because the coordinator re-encodes batches under 4 KiB together. CPU grows by about 0.4 ms per
worker, which projects to 0.4 s for a query on 1,000 workers. Merging partial results through a tree would not remove
that; the calls themselves would have to go through one. Neither is built. Only uploads spread through a tree.

## How large a task can be

Tasks of at most 25 estimated ms date from before preemption. At 60 TB's density the estimate is up to 100 times too high, because the scan skips whole runs,
so one thread ran 11 to 22 tasks of 1 ms, each of which repeated its set-up, its top-n threshold and its value summaries. With 1,000 ms, a worker's CPU time on the
slice 1/4000 fell from 13.0 to 6.5 ms for q01, 39 to 20 for q02, 18 to 8.5 for q03 and 48 to 30 for q06. The price is that a retry or an eviction repeats more work.
Stages that stream to the client or have a `LIMIT` keep 25 ms. Tests set `max_task_milliseconds` to 25, so that their small tables still have many tasks.
