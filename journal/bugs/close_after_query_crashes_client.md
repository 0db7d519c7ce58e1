# Closing a connection after a query crashed the client

**Found by** an independent tester of the core under faults, a model.

**Symptom.** `close()` after a large result sometimes ended Python with SIGSEGV.

**Cause.** The detached thread that received the result woke DuckDB's task, and could become its last owner. It then
freed the pipeline's chunks after the database and its allocator were gone.

**Fix.** The connection owns these threads (`ReceiverThreads`), and stops and joins them when the statement ends, where
DuckDB's executor holds no lock. That also keeps a receiver from reading the interrupt flag of a destroyed connection.

**Cost.** The end of a statement can wait for the release of a pin.

**Tests.** `tests/python/test_close_after_query.py`.
