# erased_worker_disk_fails_queries

**Found by.** An independent tester (a model) of the core under faults.

**Symptom.** Erasing a running worker's data directory fails queries and corrections with an error that is not
retryable.

**Cause.** The directories were created only at the start.

**Fix.** Spill files, the spool file of a load, the check of the free space and the disk cache create their directory
again.

**Cost.** One system call for each such file.

**Test.** `tests/failover/test_queries_survive_erased_worker_disk.py`
