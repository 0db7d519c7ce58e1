# collation_ignores_cancellation

**Found by.** An independent tester (a model) of isolation and access.

**Symptom.** A sort key of 800,000 combining characters kept a core busy for minutes after its statement had timed out.

**Cause.** The guard's timer acted only in libduckdb and the C library, because other code can hold shared locks.

**Fix.** Inside a collation call, the timer also acts after 20 ms without an allocation or an expression. ICU takes no
lock while it computes a sort key.

**Rejected or failed.** Treating all of ICU as interruptible is unsafe: the astronomical calendars take a global lock
inside their loops. Their slow calls have [another fix](calendar_call_ignores_cancellation.md).

**Cost.** An abandoned call leaks the buffers that ICU had taken from `malloc`.

**Test.** `tests/cancellation/test_collation_is_cancelled.py`
