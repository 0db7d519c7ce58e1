# A cast to a date changed how a whole CSV file was read

**Found by.** An independent tester (a model), at c996b9a.

**How it showed.** Queries that DuckDB accepts gave other values or failed: other columns changed type, and
`try(d::DATE)` returned a date instead of NULL.

**Cause.** Any cast of a text column to a date enabled `load`'s reader for the file, whether or not the cast would fail.

**Fix.** Only that column is parsed, and only if `load` detects a format for it that DuckDB's cast lacks. The cast
itself parses the dates, which replaces nothing but an error. The column's type changes only if the statement also uses
it without a cast, and either those rows pass a cast or all rows of the file do. `column_uses.cpp` decides that in one
pass from the scans upwards, for each scan and each reader of a CTE.

**Open.** The decision does not look at rows. If an outer join's other side is empty, DuckDB evaluates no cast in the
condition and returns text, where the extension returns dates. The same holds for the type of an empty result. Not
counting that cast would fail the usual `LEFT JOIN ... ON ship_date = p.day ... ORDER BY p.day`, which c996b9a answers.

**Rejected attempts.** Waiting for the cast to fail is impossible, because DuckDB cannot rebind a statement that has
started to run. Parsing only inside the cast would keep the column as text, but a statement whose cast does run would
then sort and return month names as text, where the manual promises dates.

A trial run on another connection would lack the session's temporary tables, frames and transaction.

**Cost.** A statement that sorts the column, and whose rows can bypass the cast, as in `id = 1 OR day::DATE > ...`,
gets DuckDB's error.

**Tests.** `tests/bugs/wrong_answers/test_date_cast_switches_csv_reader.py`; `tests/cluster/test_saved_files.py`.
