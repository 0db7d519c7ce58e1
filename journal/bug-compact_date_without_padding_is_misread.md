# compact_date_without_padding_is_misread

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** With `--date-format %m%d%y`, `load` stored `10126` as 2006-10-12, and with `%H%M` it stored `130` as 13:00. Spreadsheets drop
the leading zero of such values.

**Cause.** DuckDB's `strptime` takes digits greedily and lets the last field be short.

**Fix.** Numbers of a format that have no separator between them must have their full width. A fraction of a second can be shorter.

**Failed attempt.** The first version parsed the format outside any query, so an invalid one was reported as DuckDB's raw JSON.

**Rejected.** Formatting the result again and searching the text for it accepts a match in another field: `0200` is in `20200101 020`.

**Cost.** One more regular expression for each value of such a format. `2026031` with `%Y%m%-d` is refused although it has one reading.

**Test.** `tests/bugs/lost_data/test_compact_date_without_padding_is_misread.py`
