# relation_consumes_pipe

**Found by.** The developer (a model), while testing the fix of rebind_consumes_pipe.

**Symptom.** A Python relation on a pipe, as from `connection.sql`, loses the first 32 MB if another statement of the
connection ends between its creation and its execution. A partly fetched result counts as such a statement. In plain
DuckDB, every such relation loses them.

**Cause.** DuckDB binds a relation when it is created, and again when it runs. The recorded start of a pipe is released
when a statement ends.

**Fix.** None. DuckDB tells an extension neither that a binding belongs to a relation nor when the relation is destroyed.
Keeping the bytes longer would give them to a later statement that expects the next writer of a named pipe.

**Test.** `tests/bugs/inherited/test_relation_consumes_pipe.py`
