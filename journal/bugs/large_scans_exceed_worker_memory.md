# large_scans_exceed_worker_memory

**Found by.** A measurement after the fix of string_scan_exceeds_worker_memory.

**Symptom.** Nine concurrent scans of row groups of 128 MiB take a 512 MiB worker to 613 to 635 MiB, of which about 73
MiB is mapped files.

**Cause.** A decoder needs about 300 MiB for such a row group. It was admitted against the resident memory, although the
running scans were about to read 120 MiB of pages each, and its own reserved dictionary was not resident yet.

**Fix.** Partial. A scan of a large column reports the bytes that it has yet to read. A decoder leaves room for them and
for the mapped files, and a scan waits for a decoder that was admitted before it. The dictionary is made resident at once.
Fourteen runs then peaked at 448 to 499 MiB.

**Failed.** Counting the mapped files, and making the dictionary resident, gave 520 to 633 MiB without the rest. Capping the
reserve at the tasks' share, and omitting it while no scan runs, gave 515 to 583 MiB.

**Cost.** Under memory pressure, large cold loads overlap less with scans. Each large string load clears its dictionary.

**Open.** A task's pages are checked after each read, of up to 34 MiB here, so several tasks can still pass the limit
together. A decoder that has waited for 3 s also goes on without the reserve. The test is a race, and keeps its mark.

**Test.** `tests/memory/test_large_scans_fit_worker_memory.py`
