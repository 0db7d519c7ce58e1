# view_create_returns_uncovered

**Found by.** An independent tester (a model) of the core.

**Symptom.** `materialized-view create` exited with 0 and covered no row, if a compaction merged the table's segments
during the build.

**Cause.** The initial rows were those up to a segment id, and a compaction's outputs have higher ids.

**Fix.** A segment also counts if its run's `first_arrival_id` does not exceed that id.

**Cost.** `create` builds the merged rows again.

**Test.** `tests/views/test_create_returns_covered.py`
