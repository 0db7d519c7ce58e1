# `splitplan sql` stopped at a value that it could not print

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** With `pandas.Timestamp.min` in row 3,000 of 5,000, CSV and JSON output had 3,000 rows and the status was 0. A
table was replaced by an error message on standard output, also with status 0.

**Cause.** DuckDB's shell catches the exception from converting a value to text, and ends the result as if it were complete.

**Fix.** The shell's extension adds a projection above every result, which converts each column that is not a number, a
Boolean or a string as the shell will. A failure there is an error of the statement, and names the column. It runs after
placement, so it does not change the remote plan.

**Cost.** Those columns are converted twice. `splitplan sql` always loads the shell's extension. Such a value still cannot be
printed.

**Tests.** `tests/cli/test_sql_output_with_unprintable_value.py`.
