# relation_holds_interpreter_lock

**Found by.** An independent tester (a model) of the known leads on SQL.

**Symptom.** Some calls of Python's relational API block other threads while they wait for the cluster.

**Cause.** DuckDB's module binds relations without releasing the lock, and each bind fetches the schemas.

**Failed attempt.** The extension released the lock with `PyEval_SaveThread` while it fetched the schemas. That passed the
bug's tests, which confirms the cause. But the thread still holds the connection's lock, and another thread that calls the
same connection waits for that one while it holds the interpreter lock. Two threads that call `table(...).filter(...)` on
one connection, which works today, then deadlocked. That is worse than the stall, so we undid it.

**Open.** An extension cannot release the connection's lock, so a safe fix belongs in DuckDB's module. `connection.sql`
releases the interpreter lock.

**Test.** `tests/python/test_relation_releases_interpreter_lock.py`
