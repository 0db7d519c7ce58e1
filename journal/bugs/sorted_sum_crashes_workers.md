# sorted_sum_crashes_workers

**Found by.** An independent tester (a model) of execution.

**Symptom.** With the client's `expression_rewriter` disabled, `sum(x ORDER BY y)` beside another ordered call crashed
the workers.

**Cause.** `UseCompactSumState` recognized the sum by its name, which DuckDB's sorting wrapper shares, and kept the
wrapper's destructor.

**Fix.** A function with a destructor keeps its state.

**Cost.** None.

**Test.** `tests/sql/aggregates/test_sorted_sum.py`
