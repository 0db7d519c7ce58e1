# refused_window_leaks_worker_memory

**Found by.** An independent tester (a model) of isolation and access.

**Symptom.** Each window aggregate that is refused for memory leaks about 100 MB in the worker.

**Cause.** DuckDB omits the destructors of aggregate states in several places, and not only after an exception: those of
the right part of a frame with `EXCLUDE`, and those of the groups that its hash aggregate has not emitted when a `LIMIT`
ends the plan.

**Fix.** The guard records every block that is allocated while DuckDB's window or hash aggregate updates or combines
states (`containment/aggregate_state_hooks.cpp`). If any remains after the plan, the task discards its DuckDB instance,
which can own some, and frees the rest. Rejected without a trial: freeing every block of a failed task, because shared
caches own some; and a jemalloc arena per task, whose blocks the thread cache would hand to other code.

**Cost.** A hash set entry of 10 to 20 bytes for each such block, and a lookup for each deallocation. The worker's own
hash aggregate is not affected.

**Test.** `tests/memory/test_refused_window_releases_memory.py`
