# A legacy list lost its structs of one field

**Found by.** An independent tester (a model), at c996b9a.

**How it showed.** `[{'stop_id': 7}, {'stop_id': 8}]` in Spark's legacy layout was stored as `[7, 8]`.

**Cause.** DuckDB replaces every repeated group of one field with that field. The specification does so only for the
middle level of a list.

**Fix.** The decoder restores the struct if the group is named `array` or `LIST_tuple`, has a repeated field, or is not
in an annotated list.

**Cost.** A table that an earlier release created from such a file has the type without the struct, and refuses further
such files.

**Tests.** `tests/loading/test_legacy_list_keeps_struct.py`; `test_repeated_group_of_one_field` in
`tests/loading/test_parquet_inputs.py`.
