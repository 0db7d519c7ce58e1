# What a query costs a worker apart from its scan

## Problem

Every worker fetches, decodes and indexes the whole of each complete input. That cost does not shrink with the worker's share of
the table, so it dominates in a large cluster of small workers.

## Measurement

Each freight query ran as a new user with a new plan, and then again with every input cached, on two workers with 25 million
shipments each and 2 million claims. Cells are half the difference between the medians of the workers' CPU time in seven runs, in
milliseconds. The load average was about 100 on 32 cores, so values below 5 are mostly noise. q10's varied by more than its
input can cost.

| | q01 | q02 | q03 | q04 | q05 | q06 | q07 | q08 | q09 |
|---|---|---|---|---|---|---|---|---|---|
| Version 0.1.0 | 3 | 8 | 4 | 5 | 2 | 18 | 1 | 229 | 209 |
| Now | 6 | 5 | 2 | 5 | 3 | 4 | 3 | 208 | 0 |

These costs depend on the input, not on the rows of the worker. A cached q01 took 7 ms of task time per worker, which scales to
1 ms for 3 million rows per worker and 55 ms for 190 million; neither size was run. With 40 workers, by calculation, the planner's costs choose a
shuffle for q09 at both sizes, and broadcast q08's upload only at the larger one. q06 broadcasts its customers at every size.

## Options

| Option | Assessment |
|---|---|
| Share a broadcast table between users (chosen) | By itself, with a new user per run: q06 from 98 (90 to 115) to 68 (59 to 80) ms of worker CPU, and q09 from 756 (719 to 819) to 159 (131 to 214). |
| Cheaper builds (also done) | See [key-indexes.md](key-indexes.md). |
| Index only the rows within the ranges of a worker's segments | Row groups are placed by hash. Among 40 workers, one has about 27 of q08's row groups, whose segments cover an estimated 20 to 45% of the upload, and it would still fetch and decode all of it. Not built. It would pay with ranges per row group. |
| Let every worker scan a small table itself | It would remove a stage from q06, but every worker would read the table from the object store. Not built. |

## Why sharing is safe

Broadcasts are addressed by checksums that are not cryptographic, and a cache hit is visible in a query's time. Sharing all of
them would let a user forge another's input, or test guesses about another's constants. Only the output of a stage that selects
and casts the columns of one table is shared, under that table's id. A query gets the checksums only by scanning the table,
after its grant was checked.

Equal scans must produce equal units, so their placement ignores the workers' backlogs.

## A mistake

Charging wide rows more in an exchange made the planner broadcast q09's matching shipments, which differ per plan, instead of
its claims: 226 ms. The two sides had been within a quarter of each other. Gathering a shared table now has its own, lower cost.
