# lost_view_segment_after_streamed_rows

**Found by.** An independent tester (a model) of writes.

**Symptom.** A lost view segment failed a query that had already returned rows.

**Cause.** The plan without views resumed at the chunks of the plan with them, and does not reproduce those chunks.

**Fix.** The coordinator withholds the result of a plan that reads a view until it is complete, as it does for a
nondeterministic plan. If the withheld result exceeds the download limit, the query runs again and streams, so that a
client can still read its first rows.

**Rejected.** Checking that the view's segments exist before the first chunk, which misses a corrupt one.

**Cost.** A large result from a view starts only when it is complete, and uses the coordinator's spill directory up to
the download limit. A result above that limit is computed twice, and a lost segment can still interrupt its first rows.

**Test.** `tests/views/test_lost_view_segment_after_streamed_rows.py`
