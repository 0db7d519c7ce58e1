# fill_replaces_exact_extrapolation

**Found by.** An independent tester (a model) of recent fixes.

**Symptom.** `fill` of evenly spaced timestamps was wrong by up to 434 microseconds from about 40 rows past the last
value, where DuckDB 1.4.3 is exact. So was `BIGINT` near 1.7e18.

**Cause.** The [correction of `fill`](fill_changes_interpolated_values.md) replaced the integer result with a `DOUBLE`
estimate if they differed by over 2^-48 of the estimate. The estimate's rounding error grows with the distance.

**Fix.** If both sort orders yield the same difference of the two known values, the tolerance is 2^-24 of the estimate
plus 2^-8 of that difference. An overflow or a different order of equal keys makes the differences disagree.

**Cost.** No further window call. The estimate can still apply over about 2^28 intervals away from the known values.

**Test.** `tests/sql/windows/test_fill_extrapolates_exactly.py`
