# pipe_replays_previous_writer

**Found by.** An independent tester (a model) of the fixes of the client.

**Symptom.** After a Python relation on a named pipe was bound but not executed, the next statement on that pipe
returned the first writer's rows instead of the second's. Two reads of one named pipe in a statement return the same
rows.

**Cause.** The fix of rebind_consumes_pipe replays a pipe until a query ends, and the binding of a relation is not a
query.

**Fix.** `PipeRegistry` gives a relation's recording only to the execution of a relation, or to a binding that reads a
variable whose SQL names the pipe. A statement's type is known only after its first planning attempt, so that attempt
replays the recording, and any other type requests a rebind. Other readers get the next writer. They can also be derived
from the relation, so they fail if no writer appears within 10 s, or if the first writer has not finished. Two calls on
one named pipe in a statement fail.

**Rejected attempts.** Dropping the replay whenever another statement is prepared loses the rows of a relation that the
statement reads by its variable. The binder's mode tells a derived relation from `connection.sql`, but not from
`connection.view`. Refusing every second open in one attempt broke `SUMMARIZE`, which binds one call twice.

**Open.** A relation that does not open the pipe when it is created, as with `auto_detect = false`, takes the recording
of an earlier relation that was not executed. Its execution looks like that of `connection.read_csv`, which owns one.

**Cost.** A relation derived from `connection.sql` on a named pipe fails after 10 s, where DuckDB waits for a second
writer. So does a statement after an unexecuted relation if its writer is later than that. A self-join of a named pipe
needs a CTE.

**Test.** `tests/bugs/wrong_answers/test_pipe_replays_previous_writer.py`
