# glob_skips_unreadable_input

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** `load` exited with 0 and omitted a link without a target, or an unreadable directory, that its pattern
reached.

**Cause.** Our walk and DuckDB's `Glob` took every failed `stat` or listing for no match.

**Fix.** All patterns use our walk, which reports such a path. It ignores `lost+found`, and a broken link with a file
extension where only a directory could match.

**Cost.** Such loads, which used to succeed in part, need a narrower pattern.

**Test.** `tests/loading/test_glob_reports_unreadable_input.py`
