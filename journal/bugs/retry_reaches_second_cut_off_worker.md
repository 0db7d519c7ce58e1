# retry_reaches_second_cut_off_worker

**Found by.** One of three runs of the whole suite, in both cases with three workers.

**Symptom.** Two of three workers could not reach the object store. A query failed with the retryable `UNAVAILABLE` after 96 s, although the third worker could have run it.

**Cause.** From the coordinator's log: both scan tasks ran on the cut-off workers and failed after 24 s, and a retry failed after another 24 s. `RetryBudget` allows one
further slow attempt. The log shows no hedge. Placement follows random object keys, which probably decides whether a run fails. Whether 6fb4b1f8 fails as often is not known.

**Fix.** The last attempt that the budget allows is hedged like a straggler, on the workers that have no unfinished part of it. So further workers are tried side by side,
and an outage of the store fails a query no later than before. A third attempt in turn would have lengthened that by 24 s. Avoiding the workers on which other tasks
had failed was the first idea, and is not enough: a retry is divided among the next choices of its row groups, and nothing is yet known about a worker that had no task.

That fix alone still failed 2 of 18 runs, so the first reading of the log was incomplete. The healthy worker had produced the output, a cut-off consumer could not fetch it, and
`FetchFailures` excluded both. After the remaining worker's failure, it chose the first of the two excluded ones. It now prefers the one that has finished scans, and counts a
late task against its worker as it does a failed one, so that the last attempt can be hedged on an excluded worker.

**Test.** `tests/failover/test_exclusion_removes_cut_off_worker.py`, which is unchanged, and `RetryBudgetTest`.
