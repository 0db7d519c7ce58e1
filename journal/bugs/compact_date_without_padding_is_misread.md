# compact_date_without_padding_is_misread

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** With `--date-format %m%d%y`, `load` stored `10126` as 2006-10-12, and with `%H%M` it stored `130` as 13:00. Spreadsheets drop
the leading zero of such values.

**Cause.** DuckDB's `strptime` takes digits greedily and lets the last field be short.

**Fix.** Numbers of a format that have no separator between them must have their full width. A fraction of a second can be shorter if those numbers start with the year.

**Failed attempts.** The first version reported an invalid format as DuckDB's raw JSON. It also let every fraction be short, and matched names and offsets with `.*`.
A second tester loaded `13000123` with `%H%M%S%g`, and `01 Jan 2026 130+0000`, in which the offset's digits passed for `%H%M`.

**Rejected.** Formatting the result again and searching the text for it accepts a match in another field: `0200` is in `20200101 020`.

**Cost.** One more regular expression for each value of such a format. `2026031` with `%Y%m%-d` is refused although it has one reading.

**Test.** `tests/csv/test_compact_date_needs_padding.py`
