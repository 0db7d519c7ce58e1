# date_format_with_spaces_is_ignored

**Found by.** An independent tester (a model) of the fix of [numeric_codes_become_dates](numeric_codes_become_dates.md).

**Symptom.** `load --create --date-format '%d %m %y'` gave a `VARCHAR` column, and so did one `9999-1-1` among real dates.

**Cause.** That fix exempted only formats that start with the year, and took one distant date for a code.

**Fix.** A value that a given format reads is exempt, and up to two distinct distant dates among others remain dates.

**Cost.** None.

**Tests.** `tests/csv/test_date_format_with_spaces_applies.py`, and the control in `tests/csv/test_numeric_codes_are_not_dates.py`.
