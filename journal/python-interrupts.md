# Ctrl-C in Python

**Problem.** After Ctrl-C in a Python process that lives on, the remote query kept running until the connection's next
statement. DuckDB's module raises the exception and destroys the pending result, but does not interrupt the statement. Our
test missed it, because it ran another statement before it checked that the cluster was idle.

| Option | Outcome |
|---|---|
| A signal handler that interrupts the connections | Rejected: it would cancel other threads' queries, and hosts replace the handler |
| Wrap the connection | Rejected: `connect` must return an ordinary DuckDB connection |
| Detect that no result object exists (chosen) | Each one holds a reference to the client context, so the count shows it |

The count errs toward keeping a query. An earlier unfetched result adds a reference, and so does a result collector.
Execution also starts just before the result object is created,
so the reader must be missing for 3 s.

`execute`, `sql(...).fetchall()` and `sql(...).df()` now free the cluster. Ten kinds of
statements that each waited 6 s, in Python and the shell, were not cancelled.

At first the download looked for the collector directly above itself, so `CREATE TABLE AS`, whose collector is above the
insert, was never cancelled. The connection now wraps DuckDB's `get_result_collector` and sees every collector. Substituting
one without the reference was rejected, because local queries would have run our code too.

Checking this found another fault. DuckDB leaves its interrupt flag set after any failed statement, and `connection.sql`
binds without resetting it, so every later relation on a remote table failed with `Interrupted`. Catalog calls now ignore a
flag that was set before they started.
