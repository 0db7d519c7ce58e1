# comma_loses_to_wider_delimiter

**Found by.** An independent tester (a model) of the fix of [other_delimiter_pairs_are_guessed](other_delimiter_pairs_are_guessed.md).

**Symptom.** `load --create` split `route,origin|via|destination` and its rows at `|`.

**Cause.** The sniffer prefers more columns, and the comma was not tested as a rival.

**Fix.** All four delimiters are rivals.

**Cost.** A file with `;` and the same number of commas in its header and in each of its first rows needs `--delimiter`.

**Test.** `tests/csv/test_comma_beside_wider_delimiter.py`
