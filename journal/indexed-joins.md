# Joins that compared all pairs of rows

## Problem

DuckDB 1.4.3 plans an outer, semi or anti join as a nested loop as soon as `ON` holds anything but comparisons between the sides,
and likewise any join on `OR`. Its hash join compares all pairs of a key for an equality with an interval. The stage planner
saw no keys in such a join, so it neither filtered the scan nor shuffled. A `LEFT JOIN` with one local predicate took 3,120 ms
against 6 for its equivalent, and an `ASOF` join with a small local table sorted the scan, at 48 times the cost of an equi-join.

## Options

| Option | Assessment |
|---|---|
| Rewrite each kind into DuckDB's hash joins: a union for `OR`, row ids for residuals, buckets for intervals | Not built. Each copies an input and needs repeatable row ids, and buckets need the intervals' lengths. |
| Fold a predicate of the preserved side into its key, `CASE WHEN p THEN key END` | Not built. A shuffle would send all rejected rows to the partition of NULL. A further key `p = true` spreads them. |
| One index and one matcher, used by a scan step and by a physical operator (chosen) | Covers every kind, and the scan shares the index between tasks. |

Any two inequalities become `code <= probe` by complementing integer codes, so point-in-interval, overlap, band and `ASOF` joins are one
search. Scanning backward until a prefix minimum fails would be quadratic with one catch-all interval; a Fenwick tree of minima
skips such rows. The matcher takes an equal share of each vector from every open probe row, so a semi join with a residual stops
early without a second code path. For `OR`, lookup i rejects the pairs that satisfy an earlier operand, which needs no deduplication.

## Wrong guess

The first version kept every operand that can fail out of the indexes of a disjunction, in case another term guards it. DuckDB labels
`-x` and `x + 1` as fallible, so `a.p = b.p AND (a.id = b.id OR -a.p = b.id)` on 400,000 rows did not finish in 90 s. Arithmetic is now
indexed: an overflow in an unmatched row can fail the query, as it does for DuckDB's own join keys. Casts from text stay guarded.

A second one: an index for each operand of `OR` is not always a gain. With `key = key AND (valid_to IS NULL OR time < valid_to)` on a file
of over 262,144 rows, each task built the index of `valid_to IS NULL`, and the query went from 545 to 1,700 ms of CPU. If no key has more than
32 rows, the scan now tests the disjunction on the key's rows: 360 to 590 ms.

## Result

`python -m bench.single_query --workload varied-operators`, 10 million rows, 8 cores of a busy machine, one run. CPU milliseconds:

| Query | Cluster | DuckDB 2.0.1 |
|---|---|---|
| `ASOF` lookup in a local file | 162 | 772 |
| `LEFT JOIN` to local intervals | 256 | 1,371 |
| Two fact tables on a key and an interval | 1,905 | 2,560 |

Self-joins of 400,000 rows on `OR`, on residuals and on intervals take 0.3 to 0.6 s through the shell.

On a million rows, in single runs on a busy machine, worker CPU milliseconds:

| Change | Before | After |
|---|---|---|
| Bounds derived from `day - start BETWEEN 0 AND 1` | 2,123 | 54 |
| The same from `date_diff` | 3,202 | 92 |
| `EXISTS` on `OR`, without deduplicating the outer rows | 257 | 13 |
| `NOT EXISTS` on an interval, likewise | 341 | 45 |

## Not done

An operator with a residual predicate cannot spill. Mark and scalar-subquery joins keep DuckDB's operators, though the inner joins
below them are indexed: linear, but 290 to 560 ms for a million distinct values, against 24 for the inner join.
An `ASOF` join with a further predicate on both sides still ranks all its pairs.
