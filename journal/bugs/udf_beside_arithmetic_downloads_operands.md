# udf_beside_arithmetic_downloads_operands

**Found by.** An independent tester (a model) of recent fixes.

**Symptom.** `is_open(depot) AND revenue - cost > 0`, with a Python UDF, downloaded both operands and exceeded the default
limit of raw rows. `udf(id) AND k * 3 < 100` pruned nothing.

**Cause.** A fix of [error_on_dropped_row](error_on_dropped_row.md) put all integer arithmetic beside a UDF under `TRY`,
and repeated it on the client.

**Fix.** That fix is reverted.

**Cost.** An overflow on a row that the UDF would drop fails the statement again.

**Test.** `tests/downloads/test_udf_beside_arithmetic_has_bounded_download.py`
