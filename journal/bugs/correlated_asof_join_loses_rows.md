# A correlated `ASOF` join lost rows

**Found by** an independent tester, a model, that replayed DuckDB's tests on remote tables.

**Symptom.** `LATERAL (FROM orders ASOF JOIN (FROM rates WHERE day <= cutoff) ON ...)` returned each order for only one outer row, as in
DuckDB 1.4.3.

**Cause.** Decorrelation treats it as a regular join and adds the correlated columns only to the right input. The join then picks one
nearest row among those of all outer rows.

**Fix.** `CorrelateAsofJoins` repeats the left input for each outer row and joins on the correlated columns. It throws `UNSUPPORTED` if the
right input does not output them.

**Cost.** The left input is multiplied by the number of distinct outer rows.

**Test.** `tests/sql/subqueries/test_correlated_asof_join_keeps_rows.py`
