# Broadcast, gather or shuffle

Figures are CPU milliseconds of two workers and one coordinator: the median and range of seven alternating runs with
shifted dates, on a shared and loaded 32-core machine. The table holds the last 50 million rows of a 100-million-row
freight data set.

## A large upload (q08: 5.45 million rows, two keys)

The first rule broadcast every upload up to 256 MiB, on the guess that workers cache its index. But each date range is
a new upload, so every worker decoded and indexed all of it for each query.

| Plan | CPU ms |
|---|---|
| Broadcast the upload; fuse the join into the scan | 1,963 (1,671 to 2,506) |
| Filter the scan by the upload's distinct keys; shuffle both sides | 1,283 (1,081 to 1,387) |
| Filter the scan likewise; gather it, and probe it with the upload in one task | 683 (583 to 1,053) |

The first plan's cost also grows with the worker count. The last is safe only if the filtered scan is small, which the
row count of the upload does not show, so large uploads now carry a HyperLogLog estimate for each column. An earlier
estimate chose that plan by accident: it took a timestamp's range in microseconds for a distinct count.

## Two large tables (q09: 2 million claims, about 1.8 million matching shipments)

| Plan | CPU ms |
|---|---|
| Broadcast the claims, whose index the workers have cached | 160 (138 to 256) |
| Shuffle both sides | 834 (804 to 1,189) |

## Decision

`join_distribution.cpp` compares costs per row. Three are derived from the tables above: 180 ns to shuffle and join,
200 ns per worker to index a composite key, and 80 ns to probe in one task. Two are estimates that were not measured by
themselves: 60 ns per worker to index a single key, and 100 ns to gather. With them q09 broadcasts up to five workers.

The two index costs were later replaced, and q08 is broadcast again; see [key-indexes.md](key-indexes.md).

Not built: choosing after the smaller side has run, when its size is known.

## NOT EXISTS (q05)

A cast on the key keeps DuckDB from removing the delim join, which cost a stage to deduplicate the upload. A semi join
with the upload itself removes the stage. CPU did not change measurably: 30 ms (23 to 33) before, 30 ms (26 to 33) after.
