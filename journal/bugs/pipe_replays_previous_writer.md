# pipe_replays_previous_writer

**Found by.** An independent tester (a model) of the fixes of the client.

**Symptom.** After a Python relation on a named pipe was bound but not executed, the next statement on that pipe
returned the first writer's rows instead of the second's. Two reads of one named pipe in a statement return the same
rows.

**Cause.** The fix of rebind_consumes_pipe replays a pipe until a query ends, and the binding of a relation is not a
query.

**Fix.** Partial. A SQL statement that does not read the relation by variable reads the next writer, as in DuckDB, or
fails with the cause if there is none. A statement's type is known only after its first planning attempt, so that attempt
replays the recording, and `PipeRegistry` then requests a rebind.

**Open.** The next relation still gets the recording. DuckDB binds `relation.filter(...)` and a new
`connection.sql(...)` alike: outside a statement, with the same call, and without telling an extension which relation is
bound or destroyed. With a second writer waiting, the first must return writer 1 and the second writer 2, so an error in
that state would also refuse every derived relation. A statement that directly follows and reads any relation by variable
also gets the recording, because that relation can read the pending one through a further variable.

**Failed attempt.** e9c4844 gave the recording only to the relation's execution or variable, and refused two calls in a
statement. A derived relation then lost a writer's rows; see
[derived_relation_skips_pipe_writer](derived_relation_skips_pipe_writer.md).

**Rejected attempts.** Dropping the replay whenever another statement is prepared loses the rows of a relation that the
statement reads by its variable. The binder's mode tells a derived relation from `connection.sql`, but not from
`connection.view`. Refusing every second open in one attempt broke `SUMMARIZE`, which binds one call twice.

**Cost.** After an unexecuted relation, a SQL statement fails if its writer is over 10 s late. So `sql(text).columns` and
then `execute(text)` need two writers, as in DuckDB.

**Test.** `tests/pipes/test_statement_reads_next_writer.py`
