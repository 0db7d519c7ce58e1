# Casts of CSV text altered values

**Found by.** An independent tester (a model), at c996b9a.

**How it showed.** `1.121526654E7` became 11215266.50, a padded dash 0, and `12:30:45:123` lost its milliseconds.
Offsets and nanoseconds were dropped with `--timestamp-format`, and the codes `F` and `NO` both became false.

**Cause.** The exactness tests inspected the text and trusted DuckDB's casts for the rest.

**Fix.** For integers and decimals, `normalize_decimal_text` parses the text without DuckDB. The cast gets that plain
form, and the stored value must print as the same number. Text with a format is rewritten as ISO 8601 with its
nanoseconds and zone, and then gets the tests of ISO text, whose grammar is now strict. A new table's column is
`BOOLEAN` only if all rows use one pair of spellings. `+-1` is refused for floats.

**Cost.** More CPU time for each number, and one more pass over the CSV files of a new table that has a `BOOLEAN`
column.

**Tests.** `tests/csv/test_text_casts_are_exact.py`; `tests/csv/test_round_trip.py`;
`tests/unit/ingest/input_test.cpp`.
