# partition_links_are_guessed

**Found by.** An independent tester (a model) of the fix of linked_partitions_depend_on_pattern.

**Symptom.** `load` omitted `zone=UK -> zone=EU1`, and loaded the rows of `month=latest -> month=march` twice.

**Cause.** Digits anywhere in the two values decided whether a link was an alias, and only one step of a chain was read.

**Fix.** Two forms are accepted. A link whose value starts with a digit is a partition. A link with the value `latest` or
`current` to such a value is an alias. Any other link is refused if the load also reads its target by another name.

**Cost.** Such a link must be omitted, or loaded by a command of its own.

**Test.** `tests/loading/test_partition_links_are_not_guessed.py`
