# rebind_consumes_pipe

**Found by.** An independent tester (a model) of recent fixes.

**Symptom.** A statement that was bound twice lost the first 32 MB of a pipe without an error: after a schema change,
in a prepared statement, or after the connection had read a lazy PIVOT.

**Cause.** The sniffer of the discarded binding consumed those bytes, and the next binding opened the pipe again.

**Fix.** `pipe_replay.cpp` keeps each pipe open until the statement ends, records what is read before a CSV scan starts,
and replays it to the next binding. A prepared statement's pipe is replayed to its first execution. Bytes that are not
recorded cannot be read twice, which is an error. [Relations](relation_consumes_pipe.md) are only partly covered.

**Rejected attempt.** Ending the recording at the first task would also serve other readers, but the JSON reader and
`union_by_name` run tasks while they are bound.

**Cost.** Up to 128 MiB for each open pipe outside `memory_limit`, usually 32 MB for CSV. One `stat` for each path that
DuckDB accesses. A second binding fails if the first has read over 128 MiB, as with `sample_size = -1`.

**Tests.** `tests/pipes/test_rebind_reads_whole_pipe.py`; `tests/pipes/test_pipe_replay.py`
