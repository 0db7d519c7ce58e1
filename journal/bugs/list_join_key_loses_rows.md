# A hash join with a list key lost rows

**Found by** an independent tester, a model, that replayed DuckDB's tests on remote tables.

**Symptom.** A join of two `unnest` results on a constant column, a list and a nullable element lost matches, as in DuckDB 1.4.3.

**Cause.** After constant keys, the vector of hashes is constant. Hashing a list or an array flattens it only up to the number of rows
without NULL keys, but indexes it by their original positions.

**Fix.** `FlattenNestedJoinKeys` flattens the equality keys of each join that has such a type.

**Cost.** Such joins copy their constant and dictionary keys.

**Test.** `tests/sql/joins/test_list_join_key_keeps_rows.py`
