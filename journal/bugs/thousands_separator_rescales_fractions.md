# `--thousands-separator .` removed decimal points

**Found by.** An independent tester (a model), at c996b9a.

**How it showed.** 52.52001 was stored as 5252001, and a directory `w=1.250` as 1250.

**Cause.** The separator was deleted wherever three digits followed it.

**Fix.** It is deleted only if the whole text has groups of three digits after a first group of one to three that does
not start with 0. Any other occurrence makes the value invalid. The separator options do not apply to Hive directories.

**Cost.** A directory such as `w=1,5` no longer converts to a number.

**Tests.** `tests/csv/test_thousands_separator_keeps_fractions.py`;
`ThousandsSeparatorOnlySeparatesGroupsOfThree` in `tests/unit/ingest/input_test.cpp`;
`tests/csv/test_round_trip.py`.
