# hidden_in_list_is_not_optimized

**Found by.** An independent tester (a model) of the second batch of fixes.

**Symptom.** With a `DISTINCT` or sort below the filter, a list of 20,000 values exceeded the planning limit, and a list
of five dates was not pushed below a UDF, so all rows were downloaded.

**Cause.** The attempt at `in_list_above_distinct` hid such lists from the whole optimizer.

**Fix.** That attempt is undone, because the error that it cured is less harmful.

**Cost.** None. `in_list_above_distinct` has another fix.

**Test.** `tests/sql/expressions/test_hidden_in_list_is_optimized.py`
