# `splitplan sql` lost CSV rows until it connected

**Found by.** An independent tester (a model), in a review of the sequential CSV reader; c996b9a has it too.

**How it showed.** A script without `wh.` counted 304,524 of 404,524 rows of a valid file, with exit status 0.

**Cause.** The shell loaded the main extension only to connect, so earlier statements used DuckDB's parallel reader and
its gzip reader.

**Fix.** Binding `read_csv` or `COPY ... FROM` loads the main extension, without connecting, and continues with its
function. Failing the bind in order to plan again would have used up DuckDB's one rebind, which an unknown table needs.

**Cost.** A local script that reads a CSV file pays for loading the extension (about 90 ms of CPU time in [an earlier
measurement](../shell-startup.md)) and parses each file with one thread.

**Tests.** `tests/csv/test_unattached_shell_keeps_every_row.py`.
