# out_of_range_time_crashes_workers

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** fastparquet writes a pandas duration as `TIME`, and `NaT` in a required column as the smallest integer. `load` stored both. Reading such a
time as text crashed the workers and the shell, and such a timestamp failed every query that returned it.

**Cause.** DuckDB's reader does not check a physical value against its logical type, and its cast to text indexes a table by the hour.

**Fix.** `VerifyValueRanges` refuses such values; see [decimal_above_precision_wraps](decimal_above_precision_wraps.md).
`RejectPandasOnlyColumns` refuses a duration, since one under 24 hours would become a time of day.

**Not covered.** Values that are already stored, and a query on a local Parquet file, which gets DuckDB's reader. The coordinator's check of new
segments does not test ranges, because compaction of a table with such a value would then fail for ever.

**Cost.** That of the range check.

**Test.** `tests/loading/test_out_of_range_time_is_refused.py`
