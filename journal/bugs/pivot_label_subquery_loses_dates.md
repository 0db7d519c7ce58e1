# A PIVOT whose IN subquery read dates such as `14 Mar 2026` returned only NULL cells

**Found by.** An independent tester (a model). A regression of a8a167d.

**How it showed.** `ON shipped IN (SELECT due FROM 'days.csv' WHERE due::DATE > ...)` had text labels and NULL cells.
Without the cast, the comparison failed with a binder error.

**Cause.** `PivotLabels` computed the labels again with only the reader changes of the main query, which had none.

**Fix.** A subquery after `IN` keeps its own reader changes beside those of the main query. It loses them only if a trial
binding shows that its labels are matched with CSV text that a fallback would convert. Other label queries are unchanged.

**Failed attempt.** Deciding from all keys of the statement, instead of the key that is matched with these labels, gave NULL
cells for `ON mode, due IN (SELECT ...)` and for `ON due, shipped IN (SELECT ...)` on one file.

**Cost.** If such a subquery changes its reader, the main query is bound once more.

**Tests.** `tests/csv/test_pivot_label_subquery_keeps_dates.py`.
