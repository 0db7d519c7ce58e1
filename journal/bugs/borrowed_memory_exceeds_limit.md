# borrowed_memory_exceeds_limit

**Found by.** An independent tester (a model) of the last fixes.

**Symptom.** One `mode` over 5 million distinct values takes a 512 MiB worker to about 585 MiB, of which 511 to 538 MiB
is anonymous, before it is refused. It was about 410 MiB.

**Cause.** The aggregate copies its hash map, one small node at a time, when it combines states. Outside expressions the
guard refused only allocations of 16 KiB or more, so the copy went on after a timer tick had failed the check. The earlier
rule for borrowing hid that by leaving room for a copy. The first guess, that the process holds twice the counted bytes,
was wrong.

**Fix.** After a failed check, small allocations are refused too once they total 16 MiB. They still never block.

**Rejected.** Restoring the earlier rule, which refused a valid median in half of the runs.

**Measured.** `mode`, `entropy` and `histogram` over 2.5 to 9 million distinct values took a 512 MiB worker to at most
481 MiB in 24 queries.

**Cost.** A query that finished only by exceeding the limit in such a loop fails with `LIMIT_EXCEEDED`.

**Test.** `tests/memory/test_borrowed_memory_stays_within_limit.py`
