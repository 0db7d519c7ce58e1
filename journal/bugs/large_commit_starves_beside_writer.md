# large_commit_starves_beside_writer

**Found by.** An independent tester (a model) of the core.

**Symptom.** A load of thousands of segments never committed while a writer committed every 10 s through another
coordinator.

**Cause.** Each attempt checked that every segment is stored, which took longer than the 5 s after which a waiter
ignores the commit queue's lock.

**Fix.** The check runs once, before the lock. Collection keeps the objects of a live lease, and the swap requires that
lease.

**Cost.** The check no longer overlaps the manifest's upload, which adds one round trip to the object store to each
commit.

**Test.** `tests/commits/test_large_commit_finishes_beside_writer.py`
