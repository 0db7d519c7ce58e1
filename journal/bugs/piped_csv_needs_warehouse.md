# piped_csv_needs_warehouse

**Found by.** An independent tester (a model) of the clients.

**Symptom.** A local script that reads a pipe fails if the cluster is unreachable.

**Cause.** The shell attaches the warehouse before it opens any pipe, because a statement that has read a pipe cannot be
planned again. A failure to attach ended the statement.

**Fix.** The shell keeps that error and plans the statement without the warehouse. It reports the error if the
statement names an unknown table or reads catalog metadata.

**Cost.** While the cluster is unreachable, each statement that opens a pipe first waits for the attempt to connect.

**Test.** `tests/csv/test_piped_csv_needs_no_warehouse.py`
