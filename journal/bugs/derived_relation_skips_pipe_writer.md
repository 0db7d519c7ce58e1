# derived_relation_skips_pipe_writer

**Found by.** An independent tester (a model) of the last fixes.

**Symptom.** On a named pipe, `connection.sql(...).filter(...)` or `.insert_into(...)` returned the second writer's rows
and lost the first's without an error. With one writer, these, `len` and `SUMMARIZE 'pipe.csv'` failed.

**Cause.** Each derivation binds the SQL again outside a statement, and e9c4844 took that binding for a reader of the
next writer. It also refused the two bindings of `SUMMARIZE`.

**Fix.** Every binding outside a statement gets the pending recording, as does a statement that reads the relation
by variable. Two calls in a statement share one writer again.

**Open.** As in DuckDB, the creation of a view consumes a writer without an error. So does a relation that is not
executed, if a later SQL statement reads the next writer. Giving that statement the first writer is
pipe_replays_previous_writer, and an error would refuse programs that DuckDB runs. A view keeps only its SQL, so its
reader cannot be told from a new statement on the pipe.

**Cost.** [pipe_replays_previous_writer](pipe_replays_previous_writer.md) is open again.

**Test.** `tests/pipes/test_derived_relation_keeps_writer.py`
