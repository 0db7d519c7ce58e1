# regular_expression_bound_has_no_rank

**Found by.** The differential fuzzer, with seeds 32102 and 32114.

**Symptom.** `SIMILAR TO` on a local column in a correlated subquery failed with `INVALID_BATCH: batch holds a malformed VARCHAR value`.

**Cause.** DuckDB's optimizer adds a comparison of the text with `BLOB` bounds, which need not be UTF-8. The planner gave the column ranks, and put
the bounds among its texts.

**Fix.** A comparison of text with a `BLOB` counts as a computation.

**Cost.** None measured.

**Test.** `tests/downloads/test_udf_bound_with_regular_expression.py`; its correlated case fails without the fix.
