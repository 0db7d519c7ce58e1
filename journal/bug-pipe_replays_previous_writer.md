# pipe_replays_previous_writer

**Found by.** An independent tester (a model) of the fixes of the client.

**Symptom.** After a Python relation on a named pipe was bound but not executed, the next statement on that pipe
returned the first writer's rows instead of the second's. Two reads of one named pipe in a statement return the same
rows.

**Cause.** The fix of rebind_consumes_pipe replays a pipe until a query ends, and the binding of a relation is not a
query.

**Fix.** None. The bug is open: the next relation, or a statement that directly follows, gets the recording of the
relation that was not executed. Only after another statement has ended does a SQL statement read the next writer. A
statement's type is known only after its first planning attempt, so that attempt replays the recording, and
`PipeRegistry` then requests a rebind.

**Failed attempt.** e9c4844 gave the recording only to the relation's execution or variable, and refused two calls in a
statement. A derived relation then lost a writer's rows; see
[derived_relation_skips_pipe_writer](bug-derived_relation_skips_pipe_writer.md).

**Rejected attempts.** Dropping the replay whenever another statement is prepared loses the rows of a relation that the
statement reads by its variable. The binder's mode tells a derived relation from `connection.sql`, but not from
`connection.view`. Refusing every second open in one attempt broke `SUMMARIZE`, which binds one call twice.

**Cost.** After an unexecuted relation and another statement, a SQL statement fails if its writer is over 10 s late.

**Test.** `tests/bugs/wrong_answers/test_pipe_replays_previous_writer.py`
