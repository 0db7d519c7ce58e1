# A PIVOT whose labels and key differ in date format returns only NULL cells

**Found by.** An independent tester (a model); also at c996b9a.

**How it showed.** On a CSV column of dates such as `14 Mar 2026`, every cell was NULL in three cases:

1. `ON shipped, due IN ('02 Mar 2026', ...)` with over 20 combined labels, and an aggregate that uses `due` as a date.
2. `ON concat(mode, ' ', due) IN ('air 02 Mar 2026')` with the same aggregate.
3. `ON due IN (SELECT due::DATE FROM 'plan.csv')`.

**Cause.** In case 1, the check for text labels took the ISO date of the other key for a match. In case 2, the key is text
that is computed from the converted date. In case 3, the cast gives ISO labels while the key stays text.

**Fix.** Case 1 fails with `INVALID_INPUT`: every label has fewer ISO dates than the PIVOT has date keys. The check applies
only to a statement that reads a clean copy, which plain DuckDB cannot bind.

**Open.** Cases 2 and 3; no fix was built. Refusing a month-name label for a computed key would also refuse
`strftime(due, '%d %b %Y')`, which is answered correctly. In case 3, nothing records whether the cast was evaluated, so an
error could refuse a statement that plain DuckDB answers.

**Cost.** None.

**Tests.** `tests/csv/test_pivot_on_listed_date_labels.py`; cases 2 and 3 are strict expected failures.
