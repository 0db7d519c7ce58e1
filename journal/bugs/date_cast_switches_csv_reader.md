# A cast to a date changed how a whole CSV file was read

**Found by.** An independent tester (a model), at c996b9a.

**How it showed.** Queries that DuckDB accepts gave other values or failed: other columns changed type, and
`try(d::DATE)` returned a date instead of NULL.

**Cause.** Any cast of a text column to a date enabled `load`'s reader for the file, whether or not the cast would fail.

**Fix.** Only that column is parsed, and only if `load` detects a format for it that DuckDB's cast lacks. The cast
itself parses the dates, which replaces nothing but an error. The column's type changes only if the statement also uses
it without a cast, and either those rows pass a cast or all rows of the file do. `column_uses.cpp` decides that in one
pass from the scans upwards, for each scan and each reader of a CTE.

**Open.** The decision does not look at rows. The column is a date where DuckDB, which evaluates no cast, returns text:
in an empty result, with an empty correlated subquery, or in an outer or `ASOF` join with an empty side.

**Failed attempt.** 4e9b4f7 ran the join's build side up to its first row on another connection, and kept text if there
was none. That left 55 of 480 generated statements wrong. The probe lacked the session's settings, so it uploaded values
under `keys_only` ([join_probe_ignores_session_settings](join_probe_ignores_session_settings.md)), and it outlived an
interrupt ([interrupted_join_probe_keeps_running](interrupted_join_probe_keeps_running.md)). It was removed.

**Rejected attempts.** Waiting for the cast to fail is impossible, because DuckDB cannot rebind a statement that has
started to run. Parsing only inside the cast would keep the column as text, but a statement whose cast does run would
then sort and return month names as text, where the manual promises dates.

A trial run of the whole statement would repeat its side effects, and the cluster's plan casts a local join key even
if the other side is empty. Not counting the cast of an outer join would fail the usual
`LEFT JOIN ... ON ship_date = p.day ... ORDER BY p.day`, which c996b9a answers. Keeping text for every empty side sorted
month names as text where DuckDB builds on the file and fails. The first test of the empty join was such a statement, so
its oracle raised the expected failure.

**Cost.** A statement that sorts the column, and whose rows can bypass the cast, as in `id = 1 OR day::DATE > ...`,
gets DuckDB's error.

**Tests.** `tests/csv/test_date_cast_keeps_reader.py`; `tests/csv/test_saved_files.py`.
