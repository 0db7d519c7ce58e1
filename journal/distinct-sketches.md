# Distinct-value sketches

## Problem

The stage planner knew only row counts and integer ranges. It took a join to be as large as its larger side, a string key to be
unique, and `HAVING`, `LIKE` and semi joins to remove nothing. The client's join order knew only row counts.

## Design

Each column range of a segment has a HyperLogLog of 64 one-byte registers, with DuckDB's hash and estimator. Tree nodes hold the
union, so a table's counts cost nothing to read. The field sits in `ColumnRange` because tasks already omit those.

The size was chosen by arithmetic, not by trial. For 250,000 segments of 14 columns, 64 registers (13% error) take 224 MB and 256
registers (6.5%) take 900 MB. Plans depend on orders of magnitude, and the integer range and row count cap the estimate.

The estimator now makes one bottom-up pass that carries each column's source. It uses a count for a selectivity only if a sketch
supplies it: a range overstates the distinct values, which would understate a join and cause a huge broadcast. Data without
sketches therefore keeps the old join estimate. No operator keeps less than 1%, because of skew.

## Measurements

All on a machine with a load of 80 to 90 on 32 cores, so only plans and counts are reliable.

| Change | Effect |
|---|---|
| Sketches and NULL counts in `load`, 5 million rows | CPU 4.2 to 4.3 s, against 3.8 s at ad3ebeb (3 runs each; includes other changes to the loader) |
| Counts in the client's join order, TPC-H | Of 12 plans compared, those of q02 and q21 changed, with no gain that exceeded the noise |
| The same, on a join with a two-valued key | The largest intermediate result fell from 2,000,000 rows to 20,000 |
| Stage estimates | Not measured apart from concurrent planner changes |

## A wrong guess

The decoder rejected registers above 58 as corrupt. DuckDB hashes 0 to 0, which has rank 59, so every column that holds a 0 had no
estimate. TPC-H keys start at 1 and hid it; the test of the join order found it.
