# A PIVOT read two snapshots

**Found by** an independent tester of the core under faults, a model.

**Symptom.** Beside a writer, a `PIVOT` without an `IN` list had the columns of one snapshot and the values of the next.

**Cause.** DuckDB's parser expands it into a `CREATE TYPE` for each pivot column and the query. Each is its own
autocommit transaction, and a pin belonged to one transaction.

**Fix.** Pins belong to the connection (`StatementPins`). Those of a transaction that created a pivot's type pass to the
next part, also across the transaction that prepares it. They end at an error, at the parse of another PIVOT and at any
statement that has a text, which the parts lack, so an abandoned PIVOT makes no later statement stale.

**Other attempts.** Keying the pin by the type's name fails, because neither the bound plan nor a second `CREATE TYPE`
mentions it.

**Cost.** A PIVOT takes a leased pin, which is two more round trips. `AT (TIMESTAMP => now() - INTERVAL ...)` is still
evaluated by each part, with that part's `now()`.

**Tests.** `tests/snapshots/test_pivot_reads_one_snapshot.py` and `tests/snapshots/test_statement_snapshots.py`.
