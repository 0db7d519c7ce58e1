# postgres_bytea_is_altered

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** PostgreSQL writes `Hello` to CSV as `\x48656c6c6f`. `load` stored that in a `BLOB` column as the nine bytes `H656c6c6f`.

**Cause.** DuckDB's cast reads one escape and then characters, and text had no exactness test on its way to a `BLOB`.

**Fix.** Text that is `\x` and two or more pairs of lower-case hexadecimal digits is refused.

**Rejected.** A round trip through DuckDB's spelling refuses the unambiguous `\x48\x69`, and accepts PostgreSQL's `\x89504e47`.
Decoding the hexadecimal format would misread DuckDB's own spelling of some values.

**Cost.** DuckDB's spelling of such a value, as `\x8950` for three bytes, is refused too. It loads with more escapes, or from Parquet.

**Test.** `tests/csv/test_postgres_bytea_is_exact.py`
