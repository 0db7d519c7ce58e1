# hidden_alias_drops_visible_file

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** `load` with `**` exited with 0 and omitted a file that also had a hidden name.

**Cause.** Aliases were removed before hidden names, and the hidden name sorts first.

**Fix.** `input_patterns.cpp` has one walk for all patterns, which never lists a hidden name, and removes aliases once
at the end.

**Cost.** None.

**Test.** `tests/loading/test_hidden_alias_keeps_visible_file.py`
