# parquet_case_collision_swaps_values

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** Two Parquet files with the columns or struct fields `t` and `T` in different orders were loaded with swapped values.

**Cause.** DuckDB's reader renames the later duplicate to `T_1`. The check for that covered only shredded variants.

**Fix.** One check of the file's own schema refuses such names at every level, as a CSV header's are refused.

**Cost.** Such files must be written again, even if their order never varies.

**Test.** `tests/loading/test_parquet_case_collision_keeps_values.py`
