# upload_fills_worker_disk

**Found by.** An independent tester (a model) of isolation and access.

**Symptom.** A large upload can fill a worker's disk, and fail another user's query.

**Cause.** Uploads and broadcasts spilled without a `DiskReservation`, and a full disk became a retryable error.

**Fix.** An input takes a reservation while it is fetched. From its first spilled batch the rest of its declared size
counts too, so one that cannot fit fails before it fills the disk.

**Cost.** An input above `max_query_disk_bytes` or seven eighths of the free space is refused.

**Test.** `tests/memory/test_uploads_stay_within_disk_limit.py`
