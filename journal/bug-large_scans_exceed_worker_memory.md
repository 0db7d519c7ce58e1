# large_scans_exceed_worker_memory

**Found by.** A measurement after the fix of string_scan_exceeds_worker_memory.

**Symptom.** Nine concurrent scans of row groups of 128 MiB take a 512 MiB worker to 613 to 635 MiB, of which about 73
MiB is mapped files.

**Cause.** Not confirmed. It is what remains of string_scan_exceeds_worker_memory, whose record has the measurements.

**Fix.** None. The bug is open.

**Test.** `tests/bugs/crashes/test_large_scans_exceed_worker_memory.py`
