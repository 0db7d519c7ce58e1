# A row-valued NOT IN returned no rows if one field was NULL

**Found by** an independent tester of loading and public bug reports, a model.

**Symptom.** `(route, day) NOT IN (VALUES (0, 0), (1, NULL))` returned no row.

**Cause.** DuckDB's mark join returns NULL for each row without a match if any key of either side has a NULL field.

**Fix.** `ResolveRowMarks` keeps that join, which finds the exact matches, and adds two operators. One records the
subquery's keys. The other decides each NULL mark by hash lookups on the fields that are known on both sides. A volatile
field is first computed in a projection, so that both read the same value.

**Rejected.** A join on `a = b OR a IS NULL OR b IS NULL`, which is quadratic. One mark join for each combination of
NULL fields, which is exponential in the plan's size.

**Cost.** The subquery's keys are stored a second time, and can spill. If a probe row has a NULL field, an index of
those keys for its combination of NULL fields is built in memory.

**Tests.** `tests/sql/subqueries/test_row_valued_not_in.py`, and the fuzzer.
