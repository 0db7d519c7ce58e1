# The type of dates such as `14 Mar 2026` depended on what else used the rebind

**Found by.** An independent tester (a model).

**How it showed.** A returned column was text instead of a date, or its sort failed, if a float parameter contained `0.0`
(a regression since c996b9a). A statement on a view of the file failed with `Contents of view were altered`. `due > ?`
failed after `table add-column`. Tests of the fix showed that a cast of a second such column failed once the first was a date.

**Cause.** DuckDB plans a statement at most twice. The checks for equal parameters, repeated group keys and outdated schemas
throw before the date casts are inspected, so the second plan was the first to ask for the date type. The trial binding after
a schema change lacked the parameters. A view stores `VARCHAR`. The call of `read_csv` that the date type generates has an
option, so its other columns were not inspected.

**Fix.** An error that requests the rebind first enables the date formats of its plan. The trial binding has the parameters
of the failed one, and enables date formats too. If a local view exists, a trial binding checks the formats, and they are
dropped if they contradict a view's types; the column then stays text and its casts are parsed. The generated call is inspected.

**Open.** A view's column cannot become a date. So sorting it beside a cast, or using it as a date without a cast, fails.

**Cost.** While a local view exists, a statement that gives a column the date type is bound once more.

**Tests.** `tests/csv/test_month_names_in_every_binding.py`.
