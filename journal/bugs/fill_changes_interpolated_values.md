# fill_changes_interpolated_values

**Found by.** A developer (a model), who checked a tester's lead that `fill` of decreasing integers differs by 1.

**Symptom.** Between 10 and 0, `fill` gave 6 and 3 where DuckDB 1.4.3 gives 7 and 4. Beyond 0 and 10 it gave 16 for
16.67, where DuckDB 1.4.3 and 2.0.1 give 17. `fill(y ORDER BY x) OVER (ORDER BY x)` repeated a value instead of
interpolating; plain DuckDB 1.4.3 fails on it.

**Cause.** The correction of [decreasing values](window_frame_edge_cases.md) took the result of a call in 128 bits
wherever it differed, and that call truncates a `DOUBLE`. The correction of argument orders put a constant before the
sort key, on which `fill` then computed.

**The right value.** The definition gives 6.67 and 3.33, and no rounding. DuckDB 2.0.1 is no reference between two
values: it truncates a `DOUBLE`, so it returned 14 where we computed 15, and loses digits above 2^53. Where a value is
interpolated we therefore keep 1.4.3's rounding, toward the earlier value. Beyond the values we round to the nearest
unit, as 2.0.1 does in both directions.

**Fix.** One rewrite serves integers, decimals, dates and times. It fills the count of units in both sort orders. The
faulty extrapolation is too low by the difference of the two values, so the greater result is right. A call on the
bitwise complement tells an interpolation from an extrapolation, and one in `DOUBLE` replaces a result that overflowed.
A `fill` whose argument order is that of its window loses the window's order.

**Failed attempt.** Rounding down between two values, to follow 2.0.1, differed from both versions on negative numbers.

**Cost.** Such a `fill` runs five times instead of two or three, and sorts twice.

**Test.** `tests/sql/windows/test_fill_interpolates_exactly.py`
