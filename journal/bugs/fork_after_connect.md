# A forked child aborted or hung

**Found by** an independent tester of the clients, a model.

**Symptom.** With a connection open in the parent, the children of `multiprocessing.Pool` aborted in
`splitplan.connect()`.

**Cause.** The child inherited gRPC's state and sockets without its threads. The packaged gRPC registers no fork
handlers.

**Fix.** A `pthread_atfork` handler closes every idle connection and waits until gRPC has stopped. Both processes then
connect on demand, so the child can also use an inherited connection. If a query is running or a result unread, gRPC
keeps running, and the child gets `UNSUPPORTED` and never destroys what it inherited.

**Other attempts.** Loading a copy of the extension in the child failed: gRPC and Protobuf are shared libraries, and
Protobuf aborts on the second registration of a file. The first version waited for a weak reference to gRPC's event
engine to expire, which happens before its threads exit. Under load, one of about 130 runs then forked inside a one-time
initialization of Abseil, and the child hung. The handler now drops the last reference itself; 266 runs passed.

**Cost.** A fork waits for gRPC to stop, or 200 ms if a query is running, and the parent then reconnects. A child that
leaves through `sys.exit` can crash in DuckDB's default connection, as it does without the extension; `multiprocessing`
is not affected.

**Tests.** `tests/python/test_fork_after_connect.py`.
