# relation_consumes_pipe

**Found by.** The developer (a model), while testing the fix of rebind_consumes_pipe.

**Symptom.** A Python relation on a pipe, as from `connection.sql`, loses the first 32 MB if another statement of the
connection ends between its creation and its execution. A partly fetched result counts as such a statement. In plain
DuckDB, every such relation loses them.

**Cause.** DuckDB binds a relation when it is created, and again when it runs. The recorded start of a pipe is released
when a statement ends.

**Fix.** An anonymous pipe has one writer, so its recording lasts until the process closes the pipe, and every reader
starts at its first byte or fails. A named pipe that is opened outside a statement stays pending until its relation
runs; see [pipe_replays_previous_writer](pipe_replays_previous_writer.md).

**Wrong guess.** Keeping the bytes longer seemed impossible, because DuckDB tells an extension neither that a binding
belongs to a relation nor when the relation is destroyed. The type of the statement that opens the pipe again suffices.

**Cost.** Up to 128 MiB stay in memory for each anonymous pipe, until another one is opened after it was closed. A second
statement on an anonymous pipe gets the same rows or an error, where DuckDB returns what is left. A relation that is never
executed keeps the long writer of a named pipe blocked until the connection closes or opens that pipe again.

**Test.** `tests/pipes/test_relation_reads_whole_pipe.py`
