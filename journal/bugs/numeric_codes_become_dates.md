# numeric_codes_become_dates

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** `load --create` stored a CSV column of codes such as `100234-1-2` or `4711 1 12` as dates, which lost their text.

**Cause.** DuckDB's sniffer accepts any year, and spaces and backslashes as separators.

**Fix.** A detected date or timestamp column is `VARCHAR` if an examined value that no given format reads has a year of five digits or more or one of those
separators, or if values have a one-digit day or month and a year outside 1800 to 2199; beside years in that range, it takes three distinct ones. `4711-01-12` remains a date, whose text is preserved.

**Cost.** Real dates in those forms need `--column-type`.

**Test.** `tests/csv/test_numeric_codes_are_not_dates.py`
