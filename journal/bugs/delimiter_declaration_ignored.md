# `sep=;` was skipped but not used

**Found by.** An independent tester (a model), at c996b9a.

**How it showed.** A file with commas in its names and values was split at the commas.

**Cause.** The line was only skipped, and DuckDB's sniffer preferred the comma.

**Fix.** The declared delimiter is used unless `--delimiter` is given. The line can be quoted, padded or in capitals,
and also counts with `--no-header`.

**Cost.** None.

**Tests.** `tests/csv/test_delimiter_declaration_applies.py`; `DeclaredDelimiterIsUsed` in
`tests/unit/ingest/input_test.cpp`.
