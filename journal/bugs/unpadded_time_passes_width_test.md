# unpadded_time_passes_width_test

**Found by.** An independent tester (a model) of the fix of [compact_date_without_padding_is_misread](compact_date_without_padding_is_misread.md).

**Symptom.** `load` stored `13000123` with `%H%M%S%g`, and `01 Jan 2026 130+0000` with `%d %b %Y %H%M%z`, as times after 13:00.

**Cause.** The width test let every fraction be short, and its pattern for names and offsets could skip digits.

**Fix.** A fraction needs its full width unless its numbers start with the year. Names and offsets have exact patterns.

**Cost.** `%H%M%S%f` refuses three fractional digits, which need `%g`.

**Test.** `tests/csv/test_compact_date_needs_padding.py`
