# download_bound_after_disconnects

**Found by.** An independent tester (a model) of the core under faults.

**Symptom.** Each broken connection repeats up to 1 MiB of a result, which can exceed the download bound.

**Cause.** A query resumes only at whole chunks (`RemoteQuery::ReceiveResponse`), and a chunk holds at least one whole batch or a
result below 256 KiB.

**Fix.** A repeated call sets `StartQuery.chunk_prefix`. The coordinator then sends each chunk in fragments of 4 KiB times its
number, retains a pin also for a small result, and omits the bytes that the client holds if their checksum matches. The first
break repeats at most one chunk, which the bound's factor of 2 covers, and each further one repeats one fragment.

**Cost.** Two optional protocol fields; either side can be older. A repeated call sends about 1% more framing, and writes a pin to the
catalog if its result exceeds 4 KiB. A first call is unchanged.

**Limits.** Bytes that the network or the kernel discards at a break are sent again. So is a partial chunk that the next execution does not reproduce.

**Test.** `tests/downloads/test_download_bound_after_disconnects.py`
