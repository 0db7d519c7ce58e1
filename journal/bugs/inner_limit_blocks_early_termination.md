# inner_limit_blocks_early_termination

**Found by.** An independent tester (a model) of the first fix of [limit_discards_buffered_worker_rows](limit_discards_buffered_worker_rows.md).

**Symptom.** An outer `LIMIT 5` above a filter no longer ended a download or a recursion that had a large inner `LIMIT`. The download was refused.

**Cause.** That fix buffered the whole inner limit first.

**Fix.** The buffer joins no pipeline unless a later operator can hold rows back. By the code, the input still runs up to the inner limit if it comes from a join or a hash
aggregate, or if `lead` or `lag` follows it.

**Cost.** None.

**Test.** `tests/sql/limits/test_inner_limit_allows_early_termination.py`
