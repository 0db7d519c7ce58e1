# many_predicates_crash_workers

**Found by.** An independent tester (a model) of the scan and operators.

**Symptom.** 1,100 `AND` terms, or 4,000 chained additions, ended every worker that ran the task.

**Cause.** Each fused conjunct and each level of a fused expression adds a recursive frame of 8 KiB, which is also
larger than the guard page.

**Fix.** `FusionBudget` stops fusion at 128 steps or 128 levels, and DuckDB executes the remaining operators. Servers
give every thread a guard area of 1 MiB, which covers libduckdb's frames too.

**Rejected or failed.** `-fstack-clash-protection` would not cover the prebuilt libduckdb.

**Cost.** A filter of over 128 conjuncts runs on decoded values; not timed.

**Test.** `tests/containment/test_workers_survive_many_predicates.py`
