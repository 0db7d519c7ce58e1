# `--date-format` was ignored for a TIMESTAMP column

**Found by.** An independent tester (a model), at c996b9a.

**How it showed.** With `--date-format %m.%d.%Y`, `03.04.2026` was stored as 3 April.

**Cause.** A timestamp column used only `--timestamp-format`, or else the detected format or ISO 8601.

**Fix.** If only one of the two options is given, its order of day and month overrides that of a detected format of the
same shape. A format with the day between year and month also overrides ISO 8601.

**Cost.** A file whose dates and timestamps have the same shape but opposite orders needs both options.

**Tests.** `tests/csv/test_date_format_option_applies.py`; `OneFormatGivesTheOrderOfDayAndMonthForBothTypes`
in `tests/unit/ingest/input_test.cpp`.
