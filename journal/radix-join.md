# A radix join, and shuffles of packed tuples

**Problem.** q09 is 1% of the main job's queries and took [55% of its CPU time](time-at-0a57eda3.md): 220 to 280 ns per shuffled row on separate machines.
The requirement is 15 ns. **It is missed: the whole query, with its scans, now takes 39 ns on an idle machine, from 63.**

**Method.** Unless a figure says otherwise, it is task CPU time on one machine of 32 threads with a load average of 20 to 150, on which equal runs differ by up to
a third. The data is 14 days of the slice 1/64 with q09's plan: 17.3 million matching shipments and 10.9 million claims, on three workers without TLS.

## Where the time went

| Part of the old profile, with 3 partitions | Share of the workers' samples |
|---|---|
| Page faults and clearing memory | 24% |
| Bloom filters, with DuckDB's hash | 16% |
| Scattering columns, and byte planes | 10% |
| Copies and checksums | 7% |
| DuckDB's hash join, after the filters | 3% |
| The scans | 5%, by their own clock |

Two costs appear only at full size. A plan's 50,000 keys exceed the slice's routes, so the planner expects all 8.3 billion shipments to match, and by the code it chose 512 partitions: 41,000
fetches on 40 workers. And the probe side waited in the exchange buffers, which spill.

## Result

`bench.large_join` with 4 workers of 8 threads and only their shards loaded, on an idle machine, in three alternating rounds. Each figure is a median of nine queries.

| | Before | After |
|---|---|---|
| Task CPU time per input row, ns | 63 (62 to 64) | 39 (39 to 40) |
| Worker processes, with gRPC | 78 | 52 |

On the busy machine, in milliseconds, with 3 partitions unless stated. The other joins are of the claims with themselves, and were run once per build, three times each.

| Query | Before | After |
|---|---|---|
| q09 | 1,310 to 1,490 | 810 to 920 |
| q09 with 39 partitions, before the heap's fix | 1,940 to 2,170 | 1,130 to 1,170 |
| Every row matches | 2,590 to 2,870 | 1,020 to 1,360 |
| Left join; anti join | 2,600; 1,120 to 1,330 | 1,440 to 1,490; 1,030 to 1,100 |
| Three rows per key on each side | 2,130 to 2,600 | 940 to 1,050 |
| An integer and a string as the key | 2,320 | 1,520 to 1,790 |
| A key of 20 bytes, which the query formats | 5,870 to 6,250 | 4,500 to 5,730 |
| **100 million rows per partition**, spilled; one run, against DuckDB's join without the old filters | 59,900 | 17,500 |

With `radix_joins` and `tuple_batches` off and on, the geometric mean of task CPU time changes by +0.5% on TPC-H at scale factor 2, whose joins are mostly fused into scans, and by -5% on the
varied tuning half. No query of over 15 ms lost more than 15%. Nothing here ran on separate machines, and the new partition count is only computed: about 42 for q09.

## Each change

| Change | Gain by itself |
|---|---|
| Tuples in the shuffle, and a table of tuples with a streamed probe side | Timed only together. Joins in which every row matches went from 2,600 to 1,700 ms. q09 with 3 partitions did not gain at first. |
| Buffering the probe rows by partition, with vectorized filter bits | Those joins from 1,700 to about 1,200 ms. The lookups fell from 33% to 11% of the samples. |
| Letting jemalloc divide large free ranges | q09 from about 1,100 to 880 ms, and a worker's resident memory from 1.3 to 1.6 GB to 0.5 GB |
| Counting only a join's smaller input for the partition count | Not timed. 39 instead of 3 partitions cost the old code 45%. |

The heap's defect affects every query. Freed batches coalesce into one range, which jemalloc does not divide for a block of under 1/64 of its size (`lg_extent_max_active_fit`). So each
query faulted in new pages until the range decayed, 60 s later.

## Wrong guesses

- **I expected prefetching to hide the lookups.** A random read of a table of 40 MB took 13 to 19 ns on this machine, with or without prefetch instructions, and a lookup has two. Within
  a window of 320 KB that was not yet cached it still took 10 to 15 ns, so fewer TLB misses are not enough. After one sequential pass over that window, it took 5 to 7, the pass included. Probe rows are therefore
  buffered until each partition has thousands.
- I expected the join to dominate. No function had over 11% before, and none has over 10% now.
- GCC did not vectorize the Bloom filter's bits, which then took 8% of q09.

## Designs that were rejected by calculation

| Design | Why not |
|---|---|
| A Bloom filter of the claims before the shuffle | 166 million keys to 40 workers are 5 GB, against 1.5 to 2 GB of shipments. |
| Sending the claims to the shipments' days, by id range | Each day's row groups lie on about 25 workers, and each spans the day's ids. |
| Sorted keys with delta coding | A batch of 4,096 keys saves 10 of 39 bits, and needs a sort. |
| Row numbers in the table, with columns gathered afterwards | A cache miss for each column of each match. |

## What stands in the way of 15 ns

- A row is packed and unpacked twice on the build side, and each short string is looked up in a dictionary twice. The scan and the decoder could pass codes: about 8%.
- Each byte is allocated, cleared and copied several times between the two tasks. gRPC takes a quarter of the processes' time.
- q09 shuffles `route_id`, and joins the plan afterwards. Joining it in the scan would send 5 instead of 7 bytes per shipment.
- The planner's cost of a shuffle, 180 ns per row, was not lowered, so it broadcasts in some cases where a shuffle is now cheaper.
- A key that is very frequent on the probe side still goes to one task.
