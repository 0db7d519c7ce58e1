# partial_partition_fails_shuffles

**Found by.** An independent tester (a model) that recorded histories under faults.

**Symptom.** While one worker reached the coordinator but no other worker, every query with a shuffle failed with `UNIT_LOST` after 14 to 24 s.

**Cause.** A failed fetch counted only as a loss of the producer's output. Both ends answered the coordinator's probes, so the same pair ran again.

**Fix.** `FetchFailures` excludes both ends from the query after the second transport failure of a fetch from one producer, unless that producer is
unresponsive or has refused a probe in between. The scheduler cannot tell which end is at fault, and excluding only producers would remove the healthy
workers one by one. The state belongs to one query, so a wrong guess affects no other.

**Cost.** Such a query runs without one healthy worker, and on a single worker in a cluster of two or three. The first query of a partition takes
about 11 s, until the keepalive and one connection attempt have failed. Later ones take about 0.3 s longer than usual.

**Test.** `tests/failover/test_shuffles_survive_partial_partition.py` and `tests/unit/coordinator/fetch_failures_test.cpp`. Single runs with two and six
workers also passed: with relays, a one-way partition, one broken link, two isolated workers and two halves.
