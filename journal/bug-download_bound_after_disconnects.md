# download_bound_after_disconnects

**Found by.** An independent tester (a model) of the core under faults.

**Symptom.** Each broken connection repeats up to 1 MiB of a result, which can exceed the download bound.

**Cause.** A query resumes only at whole chunks (`RemoteQuery::ReceiveResponse`), and a chunk holds at least one whole batch or a
result below 256 KiB. This was confirmed by reading the code only.

**Fix.** None has been tried. Seven breaks leave about 9 KiB each of the fixed allowance. A fix therefore needs a new protocol field
for a position inside a chunk, a pin for small results, and a client that reads the 8 MiB stream window as it arrives.

**Test.** `tests/bugs/security/test_download_bound_after_disconnects.py`
