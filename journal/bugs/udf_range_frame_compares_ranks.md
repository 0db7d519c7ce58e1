# A `RANGE` frame sorted by a UDF on a local column returned wrong values

**Found by** an independent tester, a model, as a regression of 043b70e.

**Symptom.** `count(*) OVER (ORDER BY scale(level) RANGE BETWEEN CURRENT ROW AND 10 FOLLOWING)` below a `DISTINCT` counted 100
rows instead of 40. Other frames and types failed with `QUERY_FAILED` or `INVALID_PLAN`.

**Cause.** `TabulateCalls` replaced the sort key and the boundary `scale(level) + 10` with separate columns. The exposure analysis
assumed that a boundary reads the sort key itself, so it uploaded the key as a rank and the boundary as a value.

**Fix.** `IsRangeOperand` identifies these operands for all three passes. They are not tabulated or moved, and the sort key of
such a frame always needs its values. A review of the other uses of ids and ranks found no second operator that compares two
operands without merging their domains.

**Cost.** Such a window runs on the client and downloads its input.

**Test.** `tests/downloads/test_udf_range_frame_compares_values.py`
