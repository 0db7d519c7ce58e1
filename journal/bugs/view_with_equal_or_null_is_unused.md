# view_with_equal_or_null_is_unused

**Found by.** An independent tester (a model) of the fixes of the client, the planner and views.

**Symptom.** A view with the filter `a = b OR (a IS NULL AND b IS NULL)` no longer answered its own query. The answer
stayed right.

**Cause.** The fix of `equal_or_null_rewrite_deletes_rows` simplifies that form only in filters, and the view's
condition was simplified as a projection.

**Fix.** The condition stays in a filter while it is simplified.

**Cost.** None.

**Test.** `tests/views/test_view_with_equal_or_null_is_used.py`
