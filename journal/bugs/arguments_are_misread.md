# arguments_are_misread

**Found by.** An independent tester (a model) of the operator's tools, as leads.

**Symptom.** `add-column t c 'INT DEFAULT 5'` ignored the clause. `--date-format %Y-%j` stored `2026-366` as 2027-01-01.
`load` looked for `~x.csv` beside the home directory.

**Cause.** DuckDB parses a type name as a column definition, adds a day of the year without a check, and expands any
leading `~`.

**Fix.** The first two are refused, and such a path gets the prefix `./`.

**Cost.** None.

**Test.** `tests/cli/test_arguments_are_parsed_exactly.py`
