# A coordinator served a commit that a restore had discarded

**Found by.** A model, by reading `HeadVerifier::VerifyHead`. Reproduced with real processes: one coordinator was killed at
`commit.before_record`, and a proxy delayed the other's write of the missing record until a restore had listed the records.

**Symptom.** `table describe` reported snapshot 2 with the interrupted load's row. In the restored database, snapshot 2 is the
restore and lacks that row.

**Cause.** The coordinator looked for a fence only before it stored the record. `ProbePositions` had the same order in a
narrower window: it asked for the fence and the record at once, so it could find a record that another node stored after a
fence that it had missed.

**Fix.** The request for the fence follows the record's write, or the response that shows the record. The same run then passed.

**Cost.** One more sequential round trip to the object store in each verification, so also in each commit, and a second
verification when a coordinator completes another's commit.

**Test.** `HeadVerifierTest`. The run with real processes depends on the object store client's timeouts, so it is not in the suite.
