# union_of_spilling_groups_crashes_client

**Found by.** An independent tester (a model) of recent fixes.

**Symptom.** A `UNION ALL` of five local `GROUP BY`s of 600,000 text keys each, and a remote count, ended the client with SIGSEGV in 11 of 14 runs, with two threads
and `memory_limit = '300MB'`. Plain DuckDB 1.4.3 crashed in 12 of 14. It never crashed with 2 GB.

**Cause.** Not established. The stack ends in DuckDB's `RadixPartitionedHashTable::Combine` and `TupleDataCollection::Combine`. The tester guesses that two threads
combine tables with different partition counts.

**Open.** No fix was tried. Workers with one thread answered two similar statements; those with several were not tested.

**Test.** `tests/memory/test_union_of_spilling_groups.py`
