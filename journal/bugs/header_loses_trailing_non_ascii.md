# header_loses_trailing_non_ascii

**Found by.** An independent tester (a model) of the fixes of `load`.

**Symptom.** `load` named the CSV column `città` `citt`, and refused Cyrillic and Chinese headers as empty.

**Cause.** DuckDB's `StringUtil::Trim` also removes trailing bytes above 0x7f. Its two other uses only trim error
messages.

**Fix.** Only ASCII white space is removed.

**A test that depended on it.** `DialectHintChangesNoResultOrError` expected DuckDB's error for a file with mixed line ends
and the header `é`. The documented fallback reader had refused it only for that name. The test now requires the result
of the file with uniform line ends there, and DuckDB's result or error everywhere else.

**Cost.** A table that was created with such a shortened name no longer matches its files. The changelog has the step.

**Test.** `tests/csv/test_header_keeps_trailing_non_ascii.py`
