# month_names_compare_as_text

**Found by.** An independent tester (a model) of the last CSV and client fixes.

**Symptom.** With dates such as `14 Mar 2024`, `day::DATE >= '2024-03-01' AND day < '2025-01-01'` returned wrong rows
without an error.

**Cause.** The fix of `guarded_date_cast_is_refused` let the cast succeed while the column stayed text, which removed
the only error that showed the column's type.

**Fix.** A comparison with a date literal no longer prevents the date type, so these statements compare dates, as in
c996b9a. If the column must stay text and is compared or sorted, its cast fails as in DuckDB.
[The tracer](date_cast_switches_csv_reader.md) follows text through subqueries, CTEs and set operations.

**Failed attempt.** Leaving every such cast to fail: if the comparison of text rejected every row, no cast ran, and the
result was empty.

**Cost.** That empty result is DuckDB's, so this is a deliberate difference from DuckDB.

**Test.** `tests/csv/test_month_names_compare_as_dates.py`
