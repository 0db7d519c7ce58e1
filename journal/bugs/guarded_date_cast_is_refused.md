# A cast of month names failed under `CASE` and `coalesce`

**Found by.** An independent tester (a model), in a review of the CSV fallback. It was a regression; c996b9a accepts the
queries.

**How it showed.** `CASE WHEN day::DATE > ...` on dates such as `14 Mar 2024` gave a conversion error, and so did a cast
of a join key.

**Cause.** [An earlier fix](date_cast_switches_csv_reader.md) left a column alone whenever changing its type could
alter a result that DuckDB gives.

**Fix.** Every cast outside `TRY` now converts text of the detected format itself, which needs no change of the column's
type. The first condition of `CASE` and the first argument of `coalesce` count as always evaluated.

**Cost.** The format is detected for more statements, and such a cast parses each value twice.

**Tests.** `tests/csv/test_guarded_date_cast_is_accepted.py`.
