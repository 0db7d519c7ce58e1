# wide_input_rows_exceed_memory

**Found by.** An independent tester (a model) of the scan and operators.

**Symptom.** Wide broadcast or uploaded rows take a worker to three times its memory limit.

**Cause.** `EstimateRelationBytes` assumed that a batch decodes to at most 1 MiB, and the relation was then built
outside the guard.

**Fix.** The first task decodes the batches one at a time under its guard, and measures their vectors. An input that
exceeds the share for relations is streamed into DuckDB's join, which spills or fails within the task's limits.

**Cost.** An input with strings or nested values is decoded twice on each worker. Tasks that start together can each
measure it.

**Test.** `tests/loading/test_wide_input_rows_fit_memory.py`
