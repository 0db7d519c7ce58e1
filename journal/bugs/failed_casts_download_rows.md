# failed_casts_download_rows

**Found by.** An independent tester (a model) of the known leads on SQL.

**Symptom.** Behind a UDF, the rows on which a later cast fails are downloaded.

**Cause.** In `is_numeric(code) AND code::INTEGER = 8`, DuckDB fails if and only if the function accepts a code whose cast
fails. `MakeTrueOrFailedTest` keeps those rows so that the client can decide.

**Why no pushdown exists.** The function is opaque and runs only on the client, so the client must receive
every distinct failing code to know whether the statement fails. The test has 199,800 of them, which do not compress.

**Rejected.** Dropping the failing rows, or all but a sample, loses the error: `code::INTEGER > 5` would silently omit
`'99999999999'`.

**Fix.** The default limit of raw rows (`client_operators_download_raw_rows.md`) refuses the statement before any row is sent if
they exceed 1 MiB. The error names `TRY_CAST` and the setting that permits the download.

**Cost.** Such a statement fails by default, as does one that calls the function alone on those rows.

**Test.** `tests/downloads/test_failed_casts_download_no_rows.py`
