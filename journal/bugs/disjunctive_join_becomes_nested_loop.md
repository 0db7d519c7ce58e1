# disjunctive_join_becomes_nested_loop

**Found by.** An independent tester (a model) of the fixes of the worker.

**Symptom.** A join with only an `OR`, or a range and a further predicate, ran until its timeout if its build side
exceeded a task's memory.

**Cause.** The repeated task kept DuckDB's operator for such a join, which compares all pairs and raises no memory
error.

**Fix.** Those joins also take the multipass path of the indexed join.

**Cost.** The probe side is buffered, and read once for each part of the build side.

**Test.** `tests/sql/joins/test_disjunctive_join_avoids_nested_loop.py`
