# The cost of a shuffled join, and of a task, in a large cluster

**Problem.** q09 took 7.7 s of task time on 10 workers and 43 s on 40 workers with four times the data, a quarter of the whole
mix ([many-machines.md](many-machines.md)).

**Method.** `bench.large_join` has q09's rows after its scan filters, 7.3 million per worker, in narrow tables. Workers have 8
threads. All figures are from one machine, without TLS, at a load average of 100 to 300 on 32 cores. That inflates CPU times,
and equal runs differ by up to 20%. Cells are CPU seconds: the median and range of three consecutive runs.

## Result

Old and new builds alternated three times, with three runs each. Cells are task CPU seconds, and nanoseconds per input row.

| Workers | Old | New | Old per row | New per row |
|---|---|---|---|---|
| 4 | 3.4 (2.7 to 3.6) | 1.9 (1.7 to 2.3) | 116 | 67 |
| 10 | 10.4 (9.4 to 13.2) | 7.0 (5.6 to 7.8) | 143 | 95 |
| 40 | 53.7 (46.2 to 57.9) | 25.0 (24.5 to 28.4) | 184 | 86 |

From 10 to 40 workers the cost now grows 3.6 times instead of 5.2. Four workers have only 32 partitions. The workers'
processes, with gRPC, took 75 s before and 37 s after on 40 workers. Other shapes gain less, or were run only three times:

| Query | Old | New |
|---|---|---|
| The same join, 40 workers with relays and half the data | 23.7 (22.7 to 26.1) | 14.7 (14.5 to 14.9) |
| The same join on computed keys, which have no range; 4 workers | 4.2 (4.1 to 4.4) | 3.4 (3.1 to 3.5) |
| A self-join in which every row matches; 4 workers | 6.9 (6.6 to 7.1) | 5.9 (5.9 to 6.2) |
| 15 million groups; 4 workers | 8.6 (8.2 to 9.7) | 8.0 (7.7 to 8.7) |

This cannot meet the scaling target by itself. Without q09, the task times on separate machines bound the ratio at 83%.

## Each change

The first profile was flat: no function had more than 8%. With 10 workers and 80 partitions, one change turned off at a time:

| Variant | Task CPU | Kept |
|---|---|---|
| All on, first and last run of the series | 6.3 (6.0 to 6.5), 6.7 (6.3 to 6.7) | |
| Without the other side's key range | 8.5 (8.4 to 8.6) | Yes |
| Without the encoder's path for flat vectors | 7.3 (7.0 to 7.4) | Yes |
| Without shrinking the second Bloom filter | 7.4 (7.1 to 7.7) | Yes |
| Releasing the CPU slot for every remote batch | 6.2 (6.1 to 6.5) | Yes, without a measured gain |
| Without a table of Bloom filter bit patterns | 6.6 (6.5 to 6.6) | No |
| All five off | 9.6 (9.4 to 10.6) | |
| The old code | 11.3 (11.3 to 11.8) | |

- **Key ranges.** A year of shipments has half of the ids, which segment statistics show before anything runs. Half of the
  claims are then never shuffled. This gains nothing if the keys do not correlate with the pruned column.
- **Flat vectors.** A chunk gives each partition about 20 rows, so describing each vector cost more than copying its rows.
- **The second filter** is sized for all build rows, but only the 3% that pass the first one enter it. OR-ing its halves
  moves it into a faster cache.
- **The slot.** A task queued again for each batch, even one that had already arrived. A query that runs alone has no queue.
- The last two rows differ by two changes that had no switch. The probe side waits as encoded batches, of about a quarter of
  the size, and columns without NULLs keep no validity bytes.

Prefetching each partition's buffer (6.7) and halving the pending rows (7.2) gained nothing.

## Partition count

40 workers, with all changes of the table above:

| Partitions | Fetches | Task CPU | Worker processes |
|---|---|---|---|
| 40 | 3,120 | 26.4 (25.8 to 26.9) | 41.4 |
| 64 | 4,992 | 26.9 (22.9 to 28.0) | 42.4 |
| 96, twice | 7,488 | 28.7 (26.6 to 29.6), 27.1 (26.3 to 28.4) | 44.6, 41.4 |
| 160 | 12,480 | 34.9 (34.1 to 36.4) | 52.2 |

The cost is flat down to about 40,000 estimated rows per fetch, which is 96 partitions here. The rule is now 50,000 rows per
fetch, for flat and relayed shuffles alike. If data grows with the workers, a flat shuffle's width is then constant (76 here) and
its fetches are linear. The price is that such a join uses at most 76 threads of an idle cluster. On 10 workers, 40 partitions
took 5.4 s and 20 took 5.0 s against 6.5 s, so a width that follows the load would gain more. It would also keep another
coordinator from reproducing a result's tasks.

## Designs that were rejected by calculation

| Design | Why not |
|---|---|
| A Bloom filter of one side, before the shuffle | Neither side is small. 138 million keys take 138 MB, so 40 workers receive 5.5 GB, against about 1.5 GB for the whole shuffle. It grows with the square of the worker count. |
| A bitmap | The ids span 3.8 billion values: 480 MB per worker. |
| Broadcasting the claims | The choice is already by cost. At 15 ns per row and worker, 40 indexes cost 600 ns per claim, and each worker would hold all 154 million. |
| A cached filter of the claims' keys | It could remove most of the shuffle, but each worker's memory grows with the table, and each commit to it costs a new broadcast. |
| The fused join after the shuffle | After the Bloom filters, DuckDB's hash joins are about 5% of the profile. |

What remains is flat again. Appending rows to partitions is 12% of the workers' samples, copies 6%, the Bloom filters 7%, byte
planes 4%, gRPC 10% and the kernel 21%.

## The fixed cost of a short query

120 one-thread workers with relays ran q01 over the whole of `bench.fan_out`'s table: 115 tasks of 170,000 rows, at 6 to 8
queries per second. gRPC was told that the machine has one core. A query cost the workers 840 to 930 ms and the coordinator 22 ms.

| Item | Share of 10 workers' samples |
|---|---|
| The task, 2.8 ms, of which the scan's kernels are a quarter | 36%, by its own clock |
| gRPC's event threads | 23% |
| The call's handler, outside the task | 20%, by subtraction |
| The resource monitor, 40 times a second | 13% |
| Other periodic threads | 7% |

The call is the largest item, and a worker already gets only one per stage. gRPC's options had
[made no difference](traffic-fixed-cost.md). The largest item of our own was the monitor, which opened `/proc/self/statm` for
every reading. With the file kept open, an idle worker takes 13.7 to 15.8 ms per second instead of 16.2 to 18.8.

**q02's shuffle is still there.** With it forced, q02 had 121 tasks and 555 to 562 ms of task time, against 115 tasks and 506 to
535 ms with a gather. That is 7% with these small tasks. A gather needs two estimates that the
coordinator lacks: the distinct strings of a table column, and the distinct values of a small upload. A 64-bit bitmap of value
hashes in each segment's statistics would give the first, because bitmaps can be united. It was not built.
