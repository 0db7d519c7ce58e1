# pandas_range_index_is_dropped

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** After `set_index("order_id").to_parquet(...)`, the loaded table had no `order_id` if the ids were evenly spaced.

**Cause.** pandas stores such an index only as a range in the file's `pandas` metadata, which DuckDB's reader ignores.

**Fix.** `RejectPandasOnlyColumns` refuses a named range that has the file's length and no column of its name, and names the option that writes it.

**Cost.** Such a file must be written again, with `index=True` or `index=False`.

**Test.** `tests/loading/test_pandas_range_index_is_kept.py`
