# upper_case_compression_suffix

**Found by.** An independent tester (a model), as a lead.

**Symptom.** `load` refused `X.CSV.GZ` with advice about encodings.

**Cause.** DuckDB detects compression only by a suffix in lower case, and ignores what follows a `?` in the path.

**Fix.** `load` compares the suffix itself, in any letter case.

**Test.** `tests/csv/test_upper_case_compression_suffix.py`
