# An interrupt between two fetches keeps the statement's pin

**Found by.** A model, as a remainder of [cancel_of_unread_result](cancel_of_unread_result.md).

**Symptom.** After `interrupt()`, an idle connection went on renewing a pin, which holds back garbage collection.

**Cause.** DuckDB destroys an interrupted statement and its transaction only at the next call on the connection.

**Fix.** The pin that a coordinator retains for one result is released by the thread that cancels the call, or as soon
as the whole result has arrived.

A pin that belongs to the statement's transaction, as that of an `AT` clause, has a thread that watches the statement
until it ends, also after the whole result has arrived. A `BEGIN` block keeps its pins, because it can continue.

**Cost.** One thread for each such pin while its statement runs.

**Tests.** `test_interrupt_releases_pin_of_unread_result` and `test_interrupt_releases_pin_of_at_clause` in
`tests/cancellation/test_cancel_of_unread_result.py`.
