# A query with an unread result was not cancelled

**Found by** an independent tester of isolation and access, a model.

**Symptom.** `interrupt()` between two fetches cancelled nothing. After `splitplan_cancel`, 64 further cancellations by
anybody let the query resume.

**Cause.** The client checked for an interrupt only while it received. A coordinator remembered the last 64
cancellations of all users together.

**Fix.** While a result is incomplete, a thread of the connection checks for an interrupt and cancels the call. A
coordinator remembers the last 1,024 cancellations of each user.

**Cost.** One more thread for each unfinished result. That thread also releases the pin of the result, but not
[that of the statement](interrupt_keeps_statement_pin.md).

**Tests.** `tests/cancellation/test_cancel_of_unread_result.py`.
