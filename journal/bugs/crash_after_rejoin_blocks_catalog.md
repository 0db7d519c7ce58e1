# A crash after a rejoin left the catalog without a leader

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** After all members were killed, two started and never elected a leader, and the third waited for ever.

**Cause.** etcd syncs its commit index only with a new entry. If the promotion was the last entry, the rejoined member
was a learner again after the crash, but the start policy counted it as a voter. Reading the policy showed a similar
deadlock after a crash during a member's removal.

**Fix.** The supervisor reads the commit index and the member's own configuration changes from the log, and voters start
first. For every other disagreement about the member list, the waiting member stops the less advanced of the two running
ones after 4 s without a quorum, and starts in its place. The timeout doubles up to 32 s. Every pair that includes the
most advanced log is tried, and no other.

**Rejected.** Starting the third member after a timeout, which lets two stale members outvote a slow one.

**Cost.** An election that takes over 4 s is interrupted once or more. Running members read their logs once a second
while there is no quorum.

**Test.** `tests/catalog/test_member_restarts_after_rejoin.py`, and
`test_catalog_resumes_after_kills_during_starts_and_rejoins`.
