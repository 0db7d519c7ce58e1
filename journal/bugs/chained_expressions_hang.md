# chained_expressions_hang

**Found by.** An independent tester (a model) of the scan and operators.

**Symptom.** A sum over 36 CTEs, each of which uses the previous value twice, kept a worker thread busy for good, also
after the timeout.

**Cause.** The run kernels walk the graph of computed columns as a tree, and check for cancellation nowhere in that
walk.

**Fix.** `FusionBudget` measures each expression as that tree, and stops fusion at 16,384 nodes. One bound covers every
such walk, including later ones.

**Rejected or failed.** Memoizing would need a cache and an invalidation rule in each of four walks.

**Cost.** Longer chains run in DuckDB; not timed.

**Test.** `tests/containment/test_chained_expressions_finish.py`
