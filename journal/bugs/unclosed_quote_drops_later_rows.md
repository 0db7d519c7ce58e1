# An unclosed quote silently ended a CSV file

**Found by.** An independent tester (a model), in a review of the sequential CSV reader. It was a regression; c996b9a
reports the error.

**How it showed.** A query on a file with a stray quote after the sniffer's sample counted 30,000 of 130,001 rows,
without an error.

**Cause.** DuckDB's scanner records an unclosed quote at the end of a file, but only its parallel mode reports it, and
the extension had turned that mode off.

**Fix.** The extension runs the scan loop itself (`extension/file_cache/sequential_reader`) and reports a scanner that
finishes within quotes to DuckDB's error handler, so `ignore_errors` still applies. Wrapping DuckDB's loop was not
enough, because it destroys the scanner before it returns. The reader revision in the names of cache entries is raised.

**Failed attempt.** The final state alone missed a quote that stays open over a whole buffer, where the scanner resets its
state; random files with small buffers showed that. A chunk that spans three buffers is now examined again.

**Cost.** The error names the line but not its text. The code depends on the layout of DuckDB's `CSVLocalState`.

**Tests.** `tests/csv/test_unclosed_quote_loses_no_rows.py`.
