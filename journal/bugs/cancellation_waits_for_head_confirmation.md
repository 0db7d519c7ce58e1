# cancellation_waits_for_head_confirmation

**Found by.** A review (by a model) of [the overlapped read of the head](../worker-streams.md).

**Symptom.** A query that was cancelled while every catalog member was paused kept its first tasks running for 10 to 20 s.

**Cause.** `ExecuteCall::ConfirmHead` blocks in the batched read of the head, which cannot be interrupted, after the first tasks have
started. Only queries that arrive within 200 ms of the last successful read start on a guessed head.

**Fix.** None. It needs a read of the head that a query can abandon, as does a coordinator without a thread per query.
`SET splitplan_disabled_passes = 'overlap_head_read'` avoids it for a session.

**Test.** `tests/cancellation/test_cancellation_during_head_confirmation.py`
