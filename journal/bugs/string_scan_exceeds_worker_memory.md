# string_scan_exceeds_worker_memory

**Found by.** An independent tester (a model) of access and clients.

**Symptom.** A cold scan of string columns can take a 512 MiB worker to over 800 MiB.

**Cause.** Three kinds of memory were outside every share: the buffers of the loader threads, the columns that a task
requested ahead (estimated at 8 bytes a value, and held even if the cache did not admit them), and the pages that it
read from the disk cache.

**Fix.** Loads of 16 MiB or more reserve their size, from the Parquet footer, before they fetch it
(`scan/load_memory.hpp`). They decode under a guard that compares each allocation with the [resident
memory](worker_memory_limit.md). A large column reaches its task as a file of the disk cache, whose pages count as
the task's memory. The look-ahead uses the sizes that it has seen, and is limited to a sixteenth of the cache.

**Cost.** Cold scans of large or nested columns overlap fewer loads, and a large column enters the memory cache only
after a second read, from disk.

**Measured.** Nine concurrent scans of three tables with row groups of 128 MiB, one of them of lists, took a worker of
1 GiB to 992 and 1,038 MiB, and one of 512 MiB to 631 and 636 MiB. About 73 MiB of each is the program's mapped files.
Before a decoder's latest allocation counted as pending, the first figure was 1,127 MiB. A nested column that a task
holds after its eviction is still in no share.

**Test.** `tests/memory/test_string_scan_fits_worker_memory.py`
