# linked_partitions_depend_on_pattern

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** Whether a linked partition was loaded once, twice or not at all depended on whether the pattern had `**`.

**Cause.** There were two rules for aliases, and `**` skipped every link to a directory of its own tree.

**Fix.** One rule applies to all arguments. `day=2 -> day=1` and `day=latest -> day=2` have one structure, so a link
whose value has no digit, unlike that of its target, is taken for an alias. Refusing both would break a common layout.

**Cost.** A link such as `day=unknown -> day=0` is not loaded as a partition of its own if its target is loaded.

**Test.** `tests/bugs/lost_data/test_linked_partitions_depend_on_pattern.py`
