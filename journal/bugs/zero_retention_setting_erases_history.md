# zero_retention_setting_erases_history

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** docs/local-cluster.md said that 0 in `--settings` restores a default. A `retention_seconds` of 0 instead keeps no history, so
an operator who followed that sentence lost dropped tables at the next collection.

**Cause.** The sentence was wrong. In every release, that field is the only one for which 0 is a value.

**Fix.** The sentence names the exception. The behaviour is unchanged, because released configurations rely on it.

**Cost.** None.

**Test.** None. The tester's test expected the wrong sentence's behaviour, and was not added.
