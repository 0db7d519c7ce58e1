# Four scalar faults of DuckDB reached remote queries

**Found by** an independent tester of loading and public bug reports, a model.

**Symptom.** `x * -1 > -2147483648` matched nothing. `'7.5e-9'` was cast to 1. `LIKE '2%%' ESCAPE '%'` matched `2`.
`date_part(column, timestamptz)` failed internally on `epoch`.

**Cause.** An optimizer rule folds the overflow of its division to false. The cast rounds by the first digit after it
has divided all digits away. The matcher skips trailing percent signs without testing the escape. The ICU function has
no integer extractor for `epoch`.

**Fix.** The rule skips a product with -1. A text below a tenth of the last digit is cast as 0. A pattern with the
escape `%` is translated to the escape `\`, row by row if the escape comes from a column. `epoch` and `julian` come from
their own functions. The call's type is `BIGINT` before any pass runs, so a value with a fraction fails with an error
that names the function to call. A first attempt used the overload of `TIMESTAMP`, which lacks `epoch` too.

**Cost.** A cast of text to an exact number looks for a negative exponent first. Not measured.

**Tests.** `tests/sql/expressions/test_scalar_expression_edge_cases.py`.
