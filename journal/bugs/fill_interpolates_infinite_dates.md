# fill_interpolates_infinite_dates

**Found by.** An independent tester (a model) of the second batch of fixes.

**Symptom.** `fill` put `2941802-04-07` into a gap beside an infinite `DATE`. `TIMESTAMP_NS` was wrong too.

**Cause.** The correction of `fill` for decreasing dates converted an infinite value to a large finite count, where
DuckDB ignores it.

**Fix.** The count of an infinite value is NULL.

**Cost.** None.

**Test.** `tests/sql/windows/test_fill_with_infinite_dates.py`
