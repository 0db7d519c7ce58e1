# linked_partitions_depend_on_pattern

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** Whether a linked partition was loaded once, twice or not at all depended on whether the pattern had `**`.

**Cause.** There were two rules for aliases, and `**` skipped every link to a directory of its own tree.

**Fix.** One rule applies to all arguments. `day=2 -> day=1` and `day=latest -> day=2` have one structure, so the names
decide. Refusing both would break a common layout.

**Failed attempt.** Taking a link for an alias if its value has no digit, unlike that of its target, caused
[partition_links_are_guessed](partition_links_are_guessed.md), which has the present rule and its cost.

**Test.** `tests/loading/test_linked_partitions_under_any_pattern.py`
