# A zone abbreviation shifted timestamps

**Found by.** An independent tester (a model), at c996b9a.

**How it showed.** `2026-07-02 13:00:00 BST` was stored as 07:00 UTC.

**Cause.** The exactness test accepted any suffix, and ICU reads three-letter ids as regions, such as BST as Bangladesh.

**Fix.** Only an offset, `Z`, `UTC`, `GMT` or a name with a slash is accepted, also for `%Z` in a format. A region's
local time is read back from the stored instant, and is refused if a clock change skips or repeats it.

**Cost.** `EST`, `GMT+2` and names such as `Japan` are refused, although some were read correctly.

**Tests.** `tests/csv/test_zone_abbreviation_keeps_instant.py`; `TextThatACastWouldAlterIsRefused` and
`FormatKeepsZonesAndNanoseconds` in `tests/unit/ingest/input_test.cpp`.
