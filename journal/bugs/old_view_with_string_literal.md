# An old view with a literal such as '5e-3' stayed in use

**Found by.** An independent tester (a model) of the last batch of fixes.

**Symptom.** A view of release 0.1.0 whose filter compares a `DECIMAL` with a string such as `'5e-3'` changed an answer.

**Cause.** The test for casts of text read the view's definition after constant folding.

**Fix.** `BindRowExpression` tests the bound expression before folding. A cast of a literal disqualifies an old view only
if the target is an exact number and the text has a negative exponent, so `rate = '1'` keeps its view.

**Cost.** Such a view must be created again.

**Test.** `tests/upgrade/test_stored_views.py`
