# option_values_are_reinterpreted

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** `--merge-on 'id,'` merged on `id` alone and deleted other rows. `--null-text '[NULL]'` nulled the text
`NULL`, `--null-text '[]'` consumed a file name, and `--snapshot 012` meant snapshot 10.

**Cause.** CLI11 drops empty list elements, parses a value in brackets as a list, and reads a leading zero as octal.

**Fix.** For every command, arguments in brackets are passed in CLI11's escaped form, and numeric options lose their
leading zeros. We split column lists ourselves, and refuse an empty name.

**Cost.** A list must be written `a,b`, as documented, and not `[a,b]`.

**Test.** `tests/csv/test_option_values_are_literal.py`
