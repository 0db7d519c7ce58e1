# The fractions in a VARIANT became JSON strings

**Found by.** An independent tester (a model), at c996b9a.

**How it showed.** `{"price":19.95}` was stored as `{"price":"19.95"}`. A document with over 255 bytes of keys failed
with `basic_string::_M_create`.

**Cause.** DuckDB's reader prints a VARIANT's decimals as strings, and takes the size of dictionary offsets from the
wrong bits of the header.

**Fix.** The column is read as its physical struct, and `ingest/parquet_variant` decodes it, shredded or not, with
bounds checks. A value that JSON has no type for is refused. A variant null is the JSON `null`, no longer SQL NULL. The
shredded cases of apache/parquet-testing were loaded once and compared with DuckDB's reader.

**Cost.** Variants with dates, times, UUIDs, binary data, NaN or infinity no longer load as strings. Shredded keys that
differ only in case are refused, because DuckDB renames them. Decoding is row by row.

**Tests.** `tests/loading/test_spark_variant_keeps_numbers.py`; the tests of variants in
`tests/loading/test_parquet_inputs.py`.
