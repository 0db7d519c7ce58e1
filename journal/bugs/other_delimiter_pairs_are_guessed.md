# other_delimiter_pairs_are_guessed

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** `load --create` split a file with `;` or tabs at the `|` or `;` in its values, if the header had one too.

**Cause.** The test for [ambiguous_delimiter_is_guessed](ambiguous_delimiter_is_guessed.md) ran only if the sniffer had chosen the comma.

**Fix.** It runs for every detected delimiter. At first the comma was not a rival, which left [comma_loses_to_wider_delimiter](comma_loses_to_wider_delimiter.md).

**Cost.** A file with the same number of a second delimiter in its header and in each of its first rows needs `--delimiter`.

**Test.** `tests/csv/test_ambiguous_delimiter_pairs_are_refused.py`
