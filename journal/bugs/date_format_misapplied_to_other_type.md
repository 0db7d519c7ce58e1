# A date format was misapplied to timestamps, and the reverse

**Found by.** An independent tester (a model), in a review of the loader. The first case was a regression.

**How it showed.** `--date-format %Y-%b-%d` made `load` refuse ISO 8601 timestamps, `%d/%m/%Y` did not resolve
`04/03/2026 10:00`, and with `--timestamp-format '%H:%M %m.%d.%Y'` a date was stored with day and month swapped.

**Cause.** The order was read from the first eight characters of the format, a missing `%m` counted as following `%d`,
and detection discarded ambiguous columns before the order was known.

**Fix.** The order comes from the span of the numeric day, month and year, wherever it is, and detection uses it to
choose between two formats.

**Cost.** None.

**Tests.** `tests/csv/test_date_format_applies_to_its_type.py`.
