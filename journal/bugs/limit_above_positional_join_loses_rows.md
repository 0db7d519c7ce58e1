# limit_above_positional_join_loses_rows

**Found by.** An independent tester (a model) of the fix of [inner_limit_blocks_early_termination](inner_limit_blocks_early_termination.md).

**Symptom.** A filter above a `LIMIT` of a `POSITIONAL JOIN` of groups lost its rows, as in [limit_discards_cached_chunk](limit_discards_cached_chunk.md).

**Cause.** The test for an order-dependent pipeline stopped at the positional join, which is a source but also continues its left input's pipeline.

**Fix.** A limit above a positional join counts as unordered, so it is buffered.

**Cost.** That buffer.

**Test.** `tests/sql/limits/test_limit_above_positional_join_keeps_rows.py`
