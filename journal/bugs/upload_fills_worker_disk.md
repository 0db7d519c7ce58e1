# upload_fills_worker_disk

**Found by.** An independent tester (a model) of isolation and access.

**Symptom.** A large upload can fill a worker's disk, and fail another user's query.

**Cause.** Uploads and broadcasts spilled without a `DiskReservation`, and a full disk became a retryable error.

**Fix.** An input takes a reservation while it is fetched. From its first spilled batch the rest of its declared size
counts too, so one that cannot fit fails before it fills the disk.

**Cost.** An input above `max_query_disk_bytes` or seven eighths of the free space is refused.

**Test.** `tests/memory/test_uploads_stay_within_disk_limit.py`

**A small query was blamed for a full disk.** With the order by expected service, `test_oversized_sort_fails_alone_control` failed twice on a busy machine.
A sort held 88 of 101 MB, just below its limit, and another user's query found the disk full at 11 MB and got `LIMIT_EXCEEDED`. The rule allowed that
before; we infer that the sort now stays near its limit for longer, because the smaller query runs first. A query now gets the retryable `OVERLOADED`
if another holds over twice its space.
