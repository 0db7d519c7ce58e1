# pipe_replays_previous_writer

**Found by.** An independent tester (a model) of the fixes of the client.

**Symptom.** After a Python relation on a named pipe was bound but not executed, the next statement on that pipe
returned the first writer's rows instead of the second's. Two reads of one named pipe in a statement return the same
rows.

**Cause.** The fix of rebind_consumes_pipe replays a pipe until a query ends, and the binding of a relation is not a
query.

**Fix.** None. The bug is open. Dropping the replay when another statement is prepared would lose the rows of a relation
that this statement reads by its variable, and DuckDB does not tell whose binding opens a file. The replay stays,
because the loss that it prevents needs only one writer.

**Test.** `tests/bugs/wrong_answers/test_pipe_replays_previous_writer.py`
