# `splitplan sql` refused loadable CSV files until it connected

**Found by.** An independent tester (a model), at c996b9a.

**How it showed.** Without `wh.`, a script failed on UTF-16, mixed line endings and dates such as `14 Mar 2026`.

**Cause.** The shell loaded the main extension, which has the fallback, only after binder and catalog errors.

**Fix.** [Binding a CSV file loads the extension](deferred_shell_loses_csv_rows.md). The statement that connects has
used its one rebind, so it [parses dates within their casts](guarded_date_cast_is_refused.md) and the column stays
text.

**Cost.** That of loading the extension.

**Tests.** `tests/csv/test_unattached_shell_uses_fallback.py`.
