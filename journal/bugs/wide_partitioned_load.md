# wide_partitioned_load

**Found by.** An independent tester (a model) of the known leads on hangs.

**Symptom.** A load of very many wide partitions fails after its whole upload; split it.

**Cause.** All segment descriptions go into one commit request, and their statistics exceeded the message limit.

**Fix.** Above 240 MiB, `TrimStatistics` removes the sketches, and then the largest bounds. A load that would not fit
even without them is refused by the limit on partitions, before any is stored. That needs over 1,260 columns.

**Cost.** Such segments give no estimate of distinct values. A column without bounds prunes nothing, and its `min` and
`max` read the segments.

**Time.** The test takes minutes because each of its 8,200 segments is decoded by a query with 483 aggregates, which is
linear. `RowGroupReader` also copied the rest of a chunk for each partition, which was quadratic within a chunk and took 30%
of the CPU time. It now copies only the partition's rows.

**Test.** `tests/loading/test_wide_partitioned_load.py`
