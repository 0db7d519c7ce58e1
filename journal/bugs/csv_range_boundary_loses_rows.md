# A CSV file over 8 MB lost rows at a range boundary

**Found by.** An independent tester (a model), at c996b9a.

**How it showed.** `load` acknowledged 304,524 of 404,524 rows of a valid file, and a query that joined the file missed
the same rows. Other files had a value altered or were refused.

**Cause.** DuckDB's parallel reader guesses where a row starts in each range of 8,000,000 bytes. If it finds no valid
row it skips the range, and its validator ignores empty ranges.

**Fix.** `load` parses CSV itself (`ingest/csv_parser`, `ingest/csv_reader`). One thread at a time cuts the file into
blocks of whole rows, so no start is guessed, and all threads split fields. DuckDB's sniffer sees only samples. Queries
keep DuckDB's reader, whose options they need, but with one thread per file (`extension/file_cache/sequential_reader`).
The name of a cache entry includes a reader revision, and an upload's key includes that name, so nothing that an earlier
release cached is used.

**Rejected attempts.** Keeping the parallel reader for files without quotes: a fuzzer with small ranges showed lost rows
there too. `parallel = false` alone: see [the defects at buffer boundaries](csv_buffer_boundary_alters_values.md).
The first version also made a second scan of a file of several buffers fail, as in a prepared statement, and kept every
buffer in memory; each scan now opens the file itself and frees the buffers that it has passed. Comparing row counts
would not detect an altered value.

**Cost.** A query that parses a file uses one core: 1.9 s instead of 1.0 s for 522 MB with 4 threads, in one run on a
busy machine. Loading that file took 15.0 s of CPU time instead of 12.4 s, with the stricter value checks. `load`
decompresses one file at a time.

**Tests.** `tests/csv/test_range_boundary_keeps_every_row.py`; `tests/csv/test_round_trip.py`.
