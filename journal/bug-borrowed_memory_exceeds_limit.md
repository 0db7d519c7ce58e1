# borrowed_memory_exceeds_limit

**Found by.** An independent tester (a model) of the last fixes.

**Symptom.** One `mode` over 5 million distinct values takes a 512 MiB worker to about 585 MiB, of which 511 to 538 MiB
is anonymous, before it is refused. It was about 410 MiB.

**Cause.** Probably the last change in malloc_bypasses_memory_limit, which lets a task borrow more: the process holds
nearly twice the counted bytes. Not bisected.

**Fix.** None. The bug is open. That change stays, because without it a valid median was refused in half of the runs.

**Test.** `tests/bugs/crashes/test_borrowed_memory_exceeds_limit.py`
