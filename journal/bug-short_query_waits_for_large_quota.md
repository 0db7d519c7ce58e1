# short_query_waits_for_large_quota

**Found by.** CI, in the test of [long_queries_inflate_threshold](bug-long_queries_inflate_threshold.md).

**Symptom.** Beside 80 long queries on a worker of one thread, a short query now and then waits 8 s to over 30 s. With ten runs at once, the test failed
in four of six on this code, twice at the timeout of 30 s. It failed in two of four on the code before either change of the threshold, whose longest wait was 14 s.

**Cause.** A log of the run queue showed three waits of 2 to 5 s; the longer ones were not logged. The threshold was 16 ms, and its lower bound from completed
queries 12 ms. The short query's service had reached 16 ms, so it counted as large, with a delay factor near 1. Its next task could not start: large
queries held their whole quota of 12 tasks, and background ones 11. With 23 of 24 tasks started, nothing is evicted, and the exception for
a query's first task needs fewer than 18.

**Fix.** None was tried. A waiting large query with a far lower delay factor could evict a task of a class that is at its quota.

**Test.** `tests/bugs/crashes/test_long_queries_inflate_threshold.py`, with 80 long queries; it is a race.
