# correlated_date_cast_is_refused

**Found by.** An independent tester (a model) of the last CSV and client fixes.

**Symptom.** A cast of a CSV column with month names failed in a correlated subquery.

**Cause.** The tracer did not follow a column into the subquery, and took the join that returns the subquery's result
for a use of the text.

**Fix.** [The new tracer](date_cast_switches_csv_reader.md) follows correlated columns, and an equality of a column
with itself is no use of its text.

**Cost.** None.

**Test.** `tests/csv/test_correlated_date_cast_is_accepted.py`
