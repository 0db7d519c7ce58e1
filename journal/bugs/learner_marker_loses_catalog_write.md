# A stale learner marker lost a catalog write

**Found by** an independent tester of the leads on lost data, a model.

**Symptom.** After a crash between a member's promotion and the removal of its marker, one old disk was enough to bring
back a revoked token.

**Cause.** The member reported itself as a learner and did not count toward the majority, so the third member started
too and two stale members elected a leader.

**Fix.** Without a quorum at most two members run, whatever their roles, and one has the most advanced log of any voter.
The role comes from the log: a member is a voter if its promotion is at or below the stored commit index. The marker
decides only if the log does not mention the promotion. See also [the exchange of
members](crash_after_rejoin_blocks_catalog.md).

**Cost.** If a voter crashes while another member is joining, it waits at least 4 s before it takes the learner's place.

**Test.** `tests/catalog/test_learner_marker_keeps_writes.py`, and `StartPolicyTest`.
