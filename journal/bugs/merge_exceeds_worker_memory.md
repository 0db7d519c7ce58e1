# merge_exceeds_worker_memory

**Found by.** An independent tester (a model) of access and clients.

**Symptom.** A large `--merge-on` takes a worker past its memory limit, or fails.

**Cause.** Each job held all input keys, and all matches of its segments as ranges.

**Fix.** A job measures the keys, and matches them in up to 64 hash partitions of a quarter of its memory limit each. It
collects the matches in one bit per row.

**Cost.** One more read of the input keys. Above about 1.5 million integer keys (more on workers with grants above 512
MiB), the input keys and the table's key columns are read once per partition. Beyond 64 partitions, they spill as
before.

**Test.** `tests/storage/test_merge_fits_worker_memory.py`
