# local_join_no_longer_guards_cast

**Found by.** An independent tester (a model) of the first fix of [stale_join_filter_below_local_aggregate](stale_join_filter_below_local_aggregate.md).

**Symptom.** A cast of a local column failed on rows that a join with another local table excludes, in 12 of 22 statements that DuckDB answers.

**Cause.** That fix removed every join's scan filter, which had dropped those rows before the cast.

**Fix.** A filter is removed only if it can pass a limit or a sink. Those plans can still fail, as in [error_on_dropped_row](error_on_dropped_row.md).

**Cost.** None.

**Test.** `tests/placement/test_local_join_guards_cast.py`
