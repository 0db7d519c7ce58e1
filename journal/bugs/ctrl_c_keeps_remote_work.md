# ctrl_c_keeps_remote_work

**Found by.** A model that compared the documents' limits with the promises.

**Symptom.** In Python, Ctrl-C does not cancel the remote work while the result object of an earlier statement exists. That is the
case for `sql(...).fetchall()` after `execute(...).fetchone()`, and for any statement while a partly fetched relation is referenced.
The work ends at `interrupt()`, the next statement, `close()` or the statement timeout.

**Cause.** DuckDB's Python module raises the exception without interrupting the statement. The extension infers Ctrl-C from the
number of references to the client context, and each result object holds one, whichever statement it belongs to.

**Fix.** None was tried. A count taken when the statement begins would cancel a live statement whenever an earlier result is freed
during it.

**Test.** `tests/cancellation/test_ctrl_c_ends_remote_work.py`
