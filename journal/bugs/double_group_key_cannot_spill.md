# double_group_key_cannot_spill

**Found by.** An independent tester (a model) of the answers and clients.

**Symptom.** `DISTINCT` on text and a `DOUBLE` or a list failed with `LIMIT_EXCEEDED` at 1.5 million rows on a 512 MiB
worker.

**Cause.** Such keys keep DuckDB's hash aggregate, which ran out of memory at the task's limit (read from the code).

**Fix.** The fix of refused_instead_of_spill, which was written without this case, makes its test pass.

**Test.** `tests/memory/test_double_group_key_spills.py`
