# A chain of recoding CTEs hung the client

**Found by** an independent tester of isolation and access, a model.

**Symptom.** Planning time and memory doubled with each CTE that used a column twice.

**Cause.** To compute an expression before the upload, placement inlined the definition of each reference, in the remote
projections and again in the local one.

**Fix.** A local column that reads a computed one gets a projection of its own instead of a copy. In remote projections,
inlining stops when it would duplicate over 1,024 nodes, and inherited failure checks are deduplicated.

**Cost.** An expression past that bound runs in the cluster, which receives its operands.

**Tests.** `tests/placement/test_chained_local_expressions_finish.py`.
