# short_query_waits_for_large_quota

**Found by.** CI, in the test of [long_queries_inflate_threshold](long_queries_inflate_threshold.md).

**Symptom.** Beside 80 long queries on a worker of one thread, a short query now and then waits 8 s to over 30 s. With ten runs at once, the test failed
in four of six on this code, twice at the timeout of 30 s. It failed in two of four on the code before either change of the threshold, whose longest wait was 14 s.

**Cause.** A log of the run queue showed three waits of 2 to 5 s; the longer ones were not logged. The threshold was 16 ms, and its lower bound from completed
queries 12 ms. The short query's service had reached 16 ms, so it counted as large, with a delay factor near 1. Its next task could not start: large
queries held their whole quota of 12 tasks, and background ones 11. With 23 of 24 tasks started, nothing is evicted, and the exception for
a query's first task needs fewer than 18.

A second log showed why a query that needs 2 ms had that much service. Creating a DuckDB instance takes 13 to 20 ms, and was charged to the task that
found none idle. The short query often did, because the long ones held them all and an evicted task can discard its own. In the waits of 21 to 29 s,
the query's service was 34 ms, that of two creations. That is 2.1 thresholds, where the delay factor is 300.

**Fix.** The creation counts towards the reserved shares, but neither towards the query's service nor towards the task's reported CPU time, from which the
coordinator derives the service. Also, a large query of up to 1.75 thresholds has one task that is exempt from the large quota and from eviction.
With the first change alone, a query that really needs 20 ms still took 1.2 to 7.8 s; with both it takes 0.1 s. A query of 35 ms or more
[still waits](medium_query_waits_behind_long_queries.md).

**Rejected or failed.** The first guess, to let a waiting large query evict one with a far higher delay factor, would not have helped at 2.1 thresholds. A stream of barely
large queries could also have evicted every task of the oldest large one. Raising the lower bound of the large class would leave queries with factors up to 300 without
a reserved share. Six test clusters pinned to four busy cores still timed out. The log had no slow task of those queries, so they probably waited for admission on a starved coordinator.

**Cost.** Exempt tasks take up to half of the room that the quotas leave to typical queries. `cpu_microseconds` omits the creation of instances, so
a query whose tasks each discard theirs becomes large later.

**Test.** `tests/scheduling/test_long_queries_keep_threshold.py`, with 80 long queries, passed 21 of 21 runs, seven at once. `UnchargedOperationDoesNotRaiseTheDelayFactor`
and `StartsOneTaskOfBarelyLargeQueryBesideFullQuotas` in `tests/unit/worker` each fail without their part of the fix.
