# A file that two patterns matched was loaded twice

**Found by.** An independent tester (a model), at c996b9a.

**How it showed.** `load t 'north_*.csv' '*_march.csv'` stored 3 rows instead of 2. Wildcards also matched hidden files
and Spark's `_temporary` copies.

**Cause.** `ExpandInputPatterns` concatenated the matches.

**Fix.** A file is identified by its canonical path and its Hive directories, and is loaded once. That includes repeated
file names, which a shell makes of overlapping patterns. A wildcard skips `_temporary` and names that start with a dot.
Hard links stay distinct, because deduplication tools link files that only have equal content.

**Cost.** Naming a file twice no longer loads it twice. `test_int96_and_wide_decimals` relied on that, and now loads a
copy.

**Tests.** `tests/loading/test_glob_loads_file_once.py`; `PatternsNameEachVisibleFileOnce` in
`tests/unit/ingest/input_test.cpp`.
