# An Arrow duration was stored without its unit

**Found by.** An independent tester (a model), at c996b9a.

**How it showed.** One hour from three Polars files became 3600000, 3600000000 and 3600000000000 in one column.

**Cause.** Parquet has no duration type. The unit is only in the `ARROW:schema` metadata, which the loader ignored.

**Fix.** `ingest/arrow_schema` reads the types in that metadata. A duration or an integer of over 64 bits, at any depth,
gets `UNSUPPORTED`, as `INTERVAL` and `HUGEINT` do. So does a top-level date or time that is stored as a plain integer;
no test has such a file.

**Cost.** Such columns must be converted before a load, and a file with malformed Arrow metadata is refused.

**Tests.** `tests/loading/test_duration_keeps_unit.py`; `test_type_that_only_arrow_metadata_describes_is_refused`
in `tests/loading/test_exact_loading.py`.
