# decimal_wrapper_gaps

**Found by.** An independent tester (a model) of the fixes of the client.

**Symptom.** `Decimal('5E+2')` was still bound as 5 in an iterator, a `duckdb.Value` and the module's functions. With
`python_scan_all_frames`, a data frame named `keywords` was not found.

**Cause.** The wrapper of python_decimal_parameter converted only lists, tuples and dictionaries, in methods, and its
own variables hid those of outer frames.

**Fix.** It covered those too, and its variables got a prefix. The wrapper has since been
[replaced](python_decimal_parameter.md).

**Test.** `tests/python/test_decimal_parameter_entry_points.py`
