# A PIVOT on dates such as `14 Mar 2026` returned only NULL cells

**Found by.** An independent tester (a model); also at c996b9a.

**How it showed.** `PIVOT ... ON due USING max(date_diff('day', shipped, paid))` had the right labels and no values. With a
cast in its source or aggregate, the PIVOT failed with a conversion error, which c996b9a did not.

**Cause.** DuckDB expands a PIVOT into a label query and the main query, and `CsvFallback` decided for each. The labels were
text, and the main query read dates. In the second case, the test of the key against a label counted as a comparison of
text, which prevents a cast from parsing the dates.

**Fix.** `PivotLabels` records how the label query read its CSV files, also in a PIVOT without a remote table. If the main
query reads them in another way, the labels are computed again and the temporary ENUM is replaced. A relation keeps its
column names, so it gets an error instead. `column_uses.cpp` recognizes the key in both of DuckDB's plans (up to 20 labels,
and more): text labels keep the key as text while its casts are parsed, and ISO labels make it a date. A text label for a
key that the clean copy has made a date, as in `IN ('14 Mar 2026')`, is an error.

**Failed attempt.** The repeated label query failed with an internal error if it joined a temporary and a remote table,
because its connection had another `temp` database. It now shares the caller's.

**Rejected attempt.** Giving the key the date type in the label query whenever its source has a cast would restore the ISO
labels of c996b9a. It would also change the labels of a PIVOT that never evaluates the cast, which DuckDB accepts.

**Open.** `splitplan sql` loads the extension during its first statement that needs it, too late to record a label query.
Without the prefix `wh.`, that PIVOT gets the error for text labels. The error needs a key that is a date, so a key that is
text computed from the date, such as `concat(due, '')`, is not checked there.

**Cost.** The label query runs twice if the main query changes the reader. A local PIVOT on a CSV file is planned twice.

**Tests.** `tests/csv/test_pivot_on_month_names.py`.
