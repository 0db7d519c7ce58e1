# Measuring at the density of 60 TB

The figures are in `docs/benchmarks-dense.md`.

## Drawing a slice

A table gives each route of the slice slots in proportion to its share. Row r draws a slot, and a shipment id within the r-th interval
of the full table's ids. The freight macros compute the other columns from that id, so the checks of `bench/scale` apply unchanged.

Compacting a slice from 10 s commits would take hours. The loader instead writes one run per day, and the late rows in intervals that
shrink geometrically with age. That approximates the simulated compaction's 19 runs for the last day, 15 for the last month and 4 before.

## What the run on 131 machines showed

We expected about 25 core-seconds per short query, and measured 197, no better than `ad3ebeb`'s 188. The kernels need 0.43 ns per row of q01,
but its tasks took 12.7. The figures are not like for like, because `ad3ebeb` reads whole columns outside its tasks; its worker processes
used 76 core-seconds per completed query on the slice 1/64, and the new ones at most 7 on the slice 1/128.

- One profile of a worker, early in the run, had half of its samples in the kernel. Notifying the virtual disk alone took 9%.
  Later, each one-core worker made 5,700 read calls per second, and one had over 600 threads.
- A row group has about 36,000 matching rows, or 15 us of q01's kernel. On one machine, its cache lookups and allocations cost several times that.
- q03 and q04 read a few output rows from many row groups, and cost 3 to 4 times more task time per matching row than before.
- q04 and q02 count as large queries here, which probably explains a short p99 of over ten times the median.

The next steps are one submission of reads for many row groups, and less work per row group. Neither was tried.

## What went wrong with the run

- A rehearsal on 8 machines loaded 50 MB/s per loader. Twenty loaders and 64 one-core Garage nodes reached 19 MB/s each, so a load took 12 minutes instead of 5.
- To save time we started the second deployment's Garage on the busy storage hosts. It was not ready after 200 s, twice: with the new launcher, whose peer
  monitor kept closing connections to live peers, and with `ad3ebeb`'s. Both times an admin call on the first node exceeded its 20 s timeout.
  That left time only for the slice 1/128, and none for building views.
- The rehearsal covered only `ad3ebeb`. The new code's cost on virtual disks would have shown on two workers an hour earlier.
- The machines were released before one client host's records had been copied.
