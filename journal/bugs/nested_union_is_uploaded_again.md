# nested_union_is_uploaded_again

**Found by.** An independent tester (a model) of the first fix of [nested_union_all_loses_branch](nested_union_all_loses_branch.md).

**Symptom.** A grouped local input over a nested union was uploaded by every execution: 6.9 MB instead of 0.8 kB.

**Cause.** The input cache had no key for a plan with the fix's operator.

**Fix.** The key skips operators that pass their rows through.

**Cost.** None.

**Test.** `tests/placement/test_nested_union_is_uploaded_once.py`
