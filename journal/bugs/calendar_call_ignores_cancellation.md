# Slow calls under the Hebrew and Islamic calendars escaped cancellation

**Found by.** An independent tester (a model) of isolation and access.

**Symptom.** `date_sub('month', ...)` on distant dates kept a worker's core busy long after its statement had timed out.

**Cause.** These calendars step through years one at a time. A call processes a whole chunk, and the guard's timer does
not act inside ICU.

**Fix.** Under those calendars, the functions and casts of a `TIMESTAMPTZ` evaluate one row at a time, with a check for
cancellation in between. The slowest single row that we found, `make_timestamptz` with month 2,000,000,000, took 0.8 s.

**Rejected.** Abandoning the call, as for collations: the Hebrew calendar takes a global lock for its cache of years.

**Cost.** Under those calendars each row has the overhead of a call. Not measured.

**Test.** `tests/cancellation/test_calendar_call_is_cancelled.py`
