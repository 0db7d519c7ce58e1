# uncommon_input_forms

**Found by.** An independent tester (a model) of the fixes of the client and `load`.

**Symptom.** `Decimal('5E+2')` in a NumPy array or in `dict.values()` was bound as 5. `--encoding utf-16` loaded no row
of an ASCII or a big-endian file without a mark. `getvariable` of a `UNION` with an interval failed, as did `load` of
`X.CSV.GZ` and a join of two files on month names.

**Cause.** The first four were gaps in this release's fixes: other containers, a fixed byte order, a value passed as
text, and one of two calls that open a file. The last was the undone attempt in month_names_compare_behind_alias.

**Fix.** Those containers are converted. The byte order comes from the first line feed, and a file without a zero byte
is refused. A `UNION` stays a value.

**Cost.** Two `UNION` variables that compare equal can be merged, as in DuckDB.

**Test.** `tests/csv/test_uncommon_input_forms.py`
