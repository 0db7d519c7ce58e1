# minimum_lead_offset_crashes_workers

**Found by.** An independent tester (a model) of recent fixes.

**Symptom.** `lead(id, -9223372036854775808, 5) OVER ()` crashed a worker on each of its three attempts.

**Cause.** DuckDB's streaming window accepts an offset whose absolute value is below 2,048. That of the minimum `BIGINT` overflows.

**Fix.** Such a call does not stream.

**Cost.** None for other offsets.

**Test.** `tests/sql/windows/test_minimum_lead_offset.py`
