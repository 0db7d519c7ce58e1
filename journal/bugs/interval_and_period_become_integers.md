# Spark intervals and pandas periods became plain integers

**Found by.** An independent tester (a model).

**How it showed.** Such a column loaded as an integer without its unit or frequency.

**Cause.** Parquet has neither type. They are only in Spark's schema metadata, and in the extension name of an Arrow
field.

**Fix.** Both get `UNSUPPORTED` at any depth, as Arrow durations do. The tests write that metadata with Polars; no file
from Spark or pandas was tried.

**Cost.** Such columns must be converted before a load.

**Tests.** `test_spark_interval_is_refused` and `test_pandas_period_is_refused` in
`tests/loading/test_parquet_inputs.py`.
