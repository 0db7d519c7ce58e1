# ambiguous_delimiter_is_guessed

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** A file with `;` or tabs whose header and rows each have one comma was split at the comma.

**Cause.** The sniffer prefers the comma when two delimiters split all rows evenly.

**Fix.** Such a file with a header is refused, and the message names `--delimiter`.

**Cost.** A comma-separated file with the same number of another delimiter in its header and in each of its first 2,048
rows needs the option.

**Test.** `tests/csv/test_ambiguous_delimiter_is_refused.py`
