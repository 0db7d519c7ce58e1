# sql_output_truncates_at_nul

**Found by.** An independent tester (a model) of the clients.

**Symptom.** `sql --format csv` and `json` printed a text only up to its first `chr(0)`, with exit status 0.

**Cause.** DuckDB's shell writes those formats from C strings.

**Fix.** The check for values that the shell cannot print also covers `VARCHAR` in those formats, and fails on that character. The shell is a stock program,
so it cannot be made to print the value; `COPY` does.

**Cost.** One `memchr` for each printed text.

**Later fix.** `--format csv` and `json` no longer use the shell; see [shell-startup.md](../shell-startup.md#csv-and-json-without-the-shell).

**Test.** `tests/cli/test_csv_and_json_output.py`
