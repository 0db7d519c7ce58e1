# enum_labels_and_spill_files

**Found by.** An independent tester (a model) of the known leads on SQL.

**Symptom.** Some plans carry unused labels of a local `ENUM`, and a killed worker's spill files keep private values
until its next start.

**Cause.** DuckDB folds the labels before they are masked, and spill files have names. This is the tester's reading, not
confirmed by a fix.

**Fix of the labels.** A folded constant that is only output or grouped on gets an opaque id. The cluster still needs one that it
computes on, as for `PIVOT ... IN tier`; `EXPLAIN` now shows `Labels Sent` for it, and `keys_only` refuses it as before.

**Fix of the spill files.** A file system for each DuckDB instance maps its spill files to extents of one file without a name
(`worker/spill_file_system.hpp`). A descriptor for each spill file would exceed the process's limit. The test now finds the spilled
value through `/proc`. The cost is one `fallocate` call for each freed 256 KiB.

**Test.** `tests/privacy/test_enum_labels_and_spill_files.py`
