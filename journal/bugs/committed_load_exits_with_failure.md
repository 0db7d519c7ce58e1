# committed_load_exits_with_failure

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** With a full disk behind its standard output, `load` committed and exited with 1, without its batch id. A
script that repeats it adds the rows again.

**Cause.** The output was flushed after the command, by code that knows nothing of the commit.

**Fix.** `load` and the `table` commands report that the change was committed, with its snapshot id and `--batch-id`.
The status stays 1, because the output is lost.

**Cost.** None.

**Test.** `tests/loading/test_committed_load_exits_with_success.py`
