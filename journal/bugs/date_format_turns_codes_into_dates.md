# date_format_turns_codes_into_dates

**Found by.** An independent tester (a model) of the fix of [date_format_with_spaces_is_ignored](date_format_with_spaces_is_ignored.md).

**Symptom.** With `--date-format`, `load --create` stored another column's codes, such as `100234-1-2`, as timestamps.

**Cause.** That fix skipped the test for codes whenever a format was given, but a format governs only one of the two types.

**Fix.** The test skips only the values that a given format reads.

**Cost.** None measured.

**Test.** `tests/csv/test_date_format_keeps_codes.py`
