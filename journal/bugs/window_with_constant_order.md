# A window with a constant order failed on a large table

**Found by** an independent tester of the planner, a model.

**Symptom.** `row_number() OVER (ORDER BY 1)` failed with `INVALID_PLAN` on 600,000 rows if the query read no column.

**Cause.** Range partitioning samples rows by a hash of all their columns, and `hash()` needs an argument.

**Fix.** Rows without columns have a constant hash.

**Cost.** None.

**Tests.** `tests/sql/windows/test_window_with_constant_order.py`.
