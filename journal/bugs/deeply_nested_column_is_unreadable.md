# A deeply nested column was committed and could not be read

**Found by.** An independent tester (a model), at c996b9a.

**How it showed.** Lists 128 deep gave `CORRUPT_OBJECT`. At depth 40, a query of 20 rows ran for over 30 s.

**Cause.** Only the length of a type was limited. DuckDB's reader has 8 bits for a definition level, and its time
doubles with each level of lists. The step that doubles was not located.

**Fix.** A type can have 64 levels, of which 16 can be lists or maps. The limit applies to new columns, views, Parquet
inputs and loads into existing tables. At the limit, plain DuckDB reads 20,000 rows in under 0.3 s.

**Cost.** A table with a deeper column from an earlier release accepts no more loads, and its existing segments are no
more readable than before. Roll it back to before the column was added, or copy it to a new table.

**Tests.** `tests/loading/test_loaded_nested_column_is_readable.py`; `test_nesting_limit` in
`tests/loading/test_parquet_inputs.py`.
