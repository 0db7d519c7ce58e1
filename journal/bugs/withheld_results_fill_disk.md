# withheld_results_fill_disk

**Found by.** An independent tester (a model), by reading; a developer (a model) reproduced it.

**Symptom.** Twelve unread results of a view, of 43 MB each, took 324 MB of a coordinator's disk, and nothing bounded the
total. With the defaults, 512 queries could hold 1 GiB each.

**Cause.** The storage of withheld results, and of each task's fetched output, had only a memory budget.

**Fix.** Its disk capacity is the larger of `upload_disk_bytes` and `max_download_bytes`, so that one query always fits.
Above half of it, or above the file system's remaining free space, a result streams instead of being withheld. A task's
output beyond the capacity fails with the retryable `OVERLOADED`.

**Cost.** A result that streams for that reason is no longer protected from a lost view segment or a restarted
nondeterministic stage, which then fail it with the retryable `UNIT_LOST`. One user's unread results can fill the capacity
for up to `unread_result_timeout_seconds`; small results still fit in memory.

**Test.** `tests/memory/test_withheld_results_stay_within_disk_limit.py`
