# A load altered numbers between floating-point and DECIMAL columns

**Found by.** An independent tester (a model), at c996b9a.

**How it showed.** The `DOUBLE` 4.35 became 4.349999999999999488 in `DECIMAL(38,18)`, and the decimal 5.94 became the
`DOUBLE` 5.9399999999999995.

**Cause.** A cast counted as exact if the reverse cast restored the input. DuckDB scales in floating point in both
directions, so the second rounding hid the first.

**Fix.** `ingest/decimal_cast` sends both casts through text, at any depth of lists, structs and maps. A floating-point
fraction stands for its shortest decimal form, and an integer for its exact digits. The reverse cast still decides
whether the value is accepted.

**Cost.** Such columns are formatted and parsed twice, which was not measured. A decimal with more digits than the
shortest form of its float is refused, even if the float holds it exactly.

**Tests.** `tests/loading/test_float_decimal_conversion_is_exact.py`; the random and nested conversions in
`tests/loading/test_parquet_inputs.py`.
