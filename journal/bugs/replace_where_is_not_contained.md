# The predicate of a deletion had none of a query's limits

**Found by.** An independent tester, a model, who tested isolation and access.

**Symptom.** A writer's `--replace-where` could take a worker far past its memory limit, keep running after Ctrl-C,
block other users' corrections and queries, and print the worker's settings in an error.

**Cause.** Workers evaluated the predicate as part of a maintenance job: without an `ExecutionGuard`, under the job
queue's mutex, with memory that cannot be revoked, and without the allow list of functions.

**Fix.** The job leaves its queue and returns its memory while it evaluates the predicate. `RunWithPredicateLimits` runs
that step on its own DuckDB instance under a guard, with a query's revocable reservation, and starts it again after a
revocation. The binder refuses functions outside the allow list before it evaluates any.

**Cost.** A new DuckDB instance for every 4 million rows examined. Predicates of several deletions can now run at once,
at a low thread priority, outside the worker's CPU scheduler. On the smallest workers a predicate can use 256 MiB, which
is more than its grant.

**Tests.** `tests/corrections/test_replace_where_is_contained.py`.
