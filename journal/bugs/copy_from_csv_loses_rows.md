# `COPY ... FROM` lost CSV rows at a range boundary

**Found by.** An independent tester (a model), in a review of the sequential CSV reader; c996b9a and DuckDB have it too.

**How it showed.** `COPY plan FROM 'plan.csv'` stored 304,524 of 404,524 rows without an error.

**Cause.** The copy function has its own bind callback and its own copy of `read_csv`, which [the first
fix](csv_range_boundary_loses_rows.md) left parallel.

**Fix.** `MakeCopySequential` gives it the same binding and scan as `read_csv`.

**Cost.** `COPY ... FROM` parses each file with one thread.

**Tests.** `tests/csv/test_copy_from_keeps_every_row.py`.
