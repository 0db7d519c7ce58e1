# invalid_utf8_error_is_retried

**Found by.** An independent tester (a model) of loading and public bug reports.

**Symptom.** An error about malformed JSON with non-ASCII text was retried for 53 s and reported as `UNAVAILABLE`.

**Cause.** DuckDB's message cut a character, so the coordinator could not parse the task's result.

**Fix.** The worker replaces invalid bytes in the message.

**Cost.** None.

**Test.** `tests/containment/test_invalid_utf8_error_is_not_retried.py`
