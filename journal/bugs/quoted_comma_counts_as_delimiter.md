# quoted_comma_counts_as_delimiter

**Found by.** An independent tester (a model) of the fix of [comma_loses_to_wider_delimiter](comma_loses_to_wider_delimiter.md).

**Symptom.** `load` refused `id;"last, first"` with rows such as `1;"Meyer, Anna"` as ambiguous.

**Cause.** A split at the rival delimiter takes a quote inside a field as text.

**Fix.** A rival must occur outside quotes in the header.

**Cost.** None.

**Test.** `tests/csv/test_quoted_comma_is_no_delimiter.py`
