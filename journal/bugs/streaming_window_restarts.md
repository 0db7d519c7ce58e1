# A window without keys restarted in each branch of a union

**Found by** a developer, a model, while testing the fix of `window_string_agg_reads_freed_memory`.

**Symptom.** Over `UNION ALL`, `first`, `lag` and `lead` with `OVER ()`, and running totals with `ROWS UNBOUNDED PRECEDING`, saw only their
own branch, as in DuckDB 1.4.3.

**Cause.** The streaming window keeps its state per pipeline. Each branch of a union has its own, and so do the unmatched rows of a right or
full join.

**Fix.** `DisableRestartedStreaming` makes those calls use the blocking operator above such inputs. A hash join that spills was not
examined.

**Cost.** Those windows buffer their input.

**Test.** `tests/sql/windows/test_streaming_window_continues.py`
