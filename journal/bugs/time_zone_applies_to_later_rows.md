# A zone name in one row's text shifted the following rows

**Found by** an independent tester of loading and public bug reports, a model.

**Symptom.** After a row with `... Asia/Tokyo`, a cast to `TIMESTAMPTZ` or `strptime` with a list of formats read the
later rows of the vector in that zone.

**Cause.** Both set the parsed zone on a calendar that the whole vector shares.

**Fix.** A vector in which a text can name a zone is cast one row at a time, also inside nested types. `strptime` with a
list of formats and a zone always is.

**Cost.** One copy of the calendar for each such row. Not measured.

**Tests.** `tests/csv/test_time_zone_applies_per_row.py`.
