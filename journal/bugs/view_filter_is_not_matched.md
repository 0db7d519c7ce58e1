# view_filter_is_not_matched

**Found by.** An independent tester (a model) of the last CSV and client fixes.

**Symptom.** A view whose filter has five or more `IN` values, `BETWEEN` on an expression, or `1 = 1 AND ...` did not
answer its own query. The answers were right.

**Cause.** The query has a mark join or one `BETWEEN` where the view has a list or two comparisons. The constant term
stayed in the view since the fix of `view_with_equal_or_null_is_unused`.

**Fix.** Constant true terms are dropped. Implication also compares a normal form, in which `BETWEEN` and short lists are
comparisons. The client uploads a longer list, so the coordinator compares the upload's values with those of the views'
lists on the same operand, and replaces the mark join by the view's own list if they are equal.

**Wrong guess.** The first attempt looked for the list among the plan's constants.

**Cost.** The coordinator reads such an upload while it plans, up to 2,048 values. `EXPLAIN` sends no upload, so it can
only say that the view is used if the values are equal.

**Test.** `tests/views/test_view_filter_is_matched.py`
