# retry_reaches_second_cut_off_worker

**Found by.** One of three runs of the whole suite, in both cases with three workers.

**Symptom.** Two of three workers could not reach the object store. A query failed with the retryable `UNAVAILABLE` after 96 s, although the third worker could have run it.

**Cause.** From the coordinator's log: both scan tasks ran on the cut-off workers and failed after 24 s, and a retry failed after another 24 s. `RetryBudget` allows one
further slow attempt. The log shows no hedge. Placement follows random object keys, which probably decides whether a run fails. Whether 6fb4b1f8 fails as often is not known.

**Fix.** None yet. A third attempt would lengthen every query's failure during an outage of the store. A retry should instead avoid the workers on which the query's other tasks
have failed or are still waiting.

**Test.** `tests/failover/test_exclusion_removes_cut_off_worker.py`, which is unchanged and so fails intermittently.
