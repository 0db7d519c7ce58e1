# ctrl_c_waits_for_upload_strategy

**Found by.** An independent tester (a model) of the clients.

**Symptom.** With one thread, Ctrl-C had no effect for 55 s on a join of a new upload of over 16 MiB with a slow remote subquery.

**Cause.** By the code, `ReduceLargeUploads` measures the remote side inside one task, and DuckDB's Python module checks for signals only between tasks.

**Open.** No fix was tried. The measurement would have to return `BLOCKED` and resume.

**Test.** `tests/cancellation/test_ctrl_c_during_upload_choice.py`
