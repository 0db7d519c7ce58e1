# pivot_text_key_gets_iso_labels

**Found by.** An independent tester (a model) of the fix of [pivot_label_subquery_loses_dates](pivot_label_subquery_loses_dates.md).

**Symptom.** All cases have an `IN` subquery on a CSV column of dates such as `14 Mar 2026`, and plain DuckDB refuses them.

| Key | Result | At c996b9a |
|---|---|---|
| The same text, from a table or from the file with an option | NULL cells | The same |
| A remote date, beside a second key that is the file's text | NULL cells | Fails too |
| `right(due, 4)`, with `year(due)` in the subquery | A binder error | Correct |

**Cause.** The subquery's labels are ISO dates, and `MergeLabelChanges` turns them back into text only for a key that it traces to a CSV scan without
options. It finds a key by the text of its labels, so it also does that for another key's subquery, and for a key that is only computed from the text.

**Failed attempts.** a8a167d gave every label query the main query's reader. That answered the first case, and lost the cells of date keys. 43a94e1
corrected those, and brought the first case back. No third rule was tried.

**Test.** `tests/csv/test_pivot_text_key_keeps_labels.py`
