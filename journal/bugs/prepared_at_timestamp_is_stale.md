# A prepared AT (TIMESTAMP) kept its first snapshot

**Found by** an independent tester of the core under faults, a model.

**Symptom.** With a time that had not passed, each execution returned the rows of the time of `PREPARE`.

**Cause.** The time was resolved when the statement was bound, and only a schema change made DuckDB bind it again.

**Fix.** Once a transaction has resolved a time, the catalog reports no version, so DuckDB binds the statement for every
execution. Two related faults are fixed too: resolving a time now pins the head, so that such a scan and one without
`AT` agree, and a prepared statement that sends no plan, such as `DESCRIBE`, is always bound again.

**Cost.** A statement with a time takes one more pin, and is planned for each execution.

**Tests.** `tests/snapshots/test_prepared_at_timestamp_is_current.py` and
`tests/snapshots/test_statement_snapshots.py`.
