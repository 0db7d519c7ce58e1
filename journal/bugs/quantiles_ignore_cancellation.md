# quantiles_ignore_cancellation

**Found by.** A model that compared the documents' limits with the promises.

**Symptom.** `quantile_cont` with 200 quantiles of 30 million values used 75 s of CPU time after its cancellation.

**Cause.** DuckDB's finalizer makes one or two passes over the values for each quantile. It neither allocates, evaluates an expression
nor reads a chunk, and the guard abandoned only calls inside expressions.

**Fix.** The finalizers of `quantile`, `median` and `mad` run as an expression, in ungrouped, grouped and window aggregates.

**Cost.** Such a cancellation discards the task's DuckDB instance. No cost was measured.

**Test.** `tests/cancellation/test_quantiles_are_cancelled.py`. Only its ungrouped case was run without the fix.
