# Joins that DuckDB 1.4.3 computes wrongly

## Problem

The differential tests failed for two joins, and only when they were shuffled. My first guess was a fault in the
partitioning. In both cases DuckDB's operator was wrong, and its wrong rows depended on which rows shared a task.

**Right semi and anti hash joins.** For `a SEMI JOIN b ON a.k = b.k AND a.v > b.v` with a small `a`, the optimizer
builds on `a` (`RIGHT_SEMI`). `ScanStructure::NextRightSemiOrAntiJoin` then marks the rest of the hash chain as matched
after one match, including rows that fail the inequality.

**ASOF joins.** `PhysicalAsOfJoin` records a NULL-sensitive condition under the number of inequalities seen so far
instead of the condition's index. With `ON a.g = b.g AND a.v >= b.id`, a left row with a NULL `v` matches the last row
of its partition. The stock shell reproduces it.

## Options

1. Keep DuckDB's behaviour. The result would depend on the partition count.
2. Rewrite the joins in every stage plan. Chosen: `corrections/joins.cpp` mirrors the first join back to
   `SEMI` or `ANTI`, and gives the second a first condition that is NULL whenever another left operand is.

A first ASOF rewrite appended `true = true`, on the wrong guess that the index counted equality conditions. It changed
nothing; only the first condition is always checked.

For these queries the cluster returns the rows that SQL defines, and plain DuckDB 1.4.3 may not. Remove the file once
the tests pass without it on a newer DuckDB.

## Quantified comparisons of nested values

`x > ALL (subquery)` on structs or lists with NULLs was first left to DuckDB, because its two operators disagreed. Comparing
each with the scalar comparison over a cross product, for 96 combinations of type, operator and subquery, showed that the
merge join was always right. The nested loop join, which DuckDB uses for `<>` and for fewer than 5 estimated rows, was wrong for
up to 353 of 399 rows. Such a mark join now compares the operands' sort keys, which are blobs in the same order.

## Seen, and not worked around

- A lateral `generate_series` over timestamp columns with NULLs returned the rows of only the first input row. The
  rewrite to `UNNEST` returns all of them.
- `timestamptz_column > ANY (SELECT timestamp_column ...)` lost 11 of 691 rows in plain DuckDB under the time zone
  +05:30. The cluster agreed with the equivalent `> (SELECT min(...))`; it now follows DuckDB (`differential-fuzzing.md`).
