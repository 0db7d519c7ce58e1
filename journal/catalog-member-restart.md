# Restarting a catalog member safely

## Problem

An etcd member that restarts with an old or empty disk votes. With a lagging peer it elects a leader that lacks
acknowledged writes. A member cannot tell an old disk from a normal restart, so every start is suspect.

With a quorum among the others the remedy is known: remove the member, move its data aside, join as a learner, promote.
The open question was a restart without a quorum.

## Options without a quorum

| Option | Verdict |
|---|---|
| The most advanced member starts with `--force-new-cluster` | Rejected without a trial. The flag discards entries above the stored commit index, and a follower's commit index lags behind acknowledged writes. |
| All members start once all are reachable | Rejected. The two stale members can still win the election. |
| Members start in descending log order until a bare majority runs; the last joins as a learner | Chosen. The only possible majority contains the most advanced log, and Raft's vote rule elects it. |

A log must be compared before its etcd can vote, so the supervisor reads the write-ahead log itself (frames, CRC-32C,
last entry or snapshot) and serves the position over gRPC. A new catalog uses the same path: one member starts alone
and the others join.

The price is availability: after two members were down together, all three hosts must be up.

## Measurements

Single runs on 32 shared cores at a load average of about 40.

| Step | Time |
|---|---|
| Learner started to voter, nearly empty catalog | 70 to 225 ms |
| Crash of all three, one disk empty, to three voters | 2.4 s |
| New catalog to three voters, first version | 2.8 s |
| The same with joins 50 ms apart and a check for another learner (over TLS) | 1.5 s |

Wrong guess: etcd allows one learner, so two concurrent `MemberAdd` calls were expected to give one quick refusal.
Instead one call got no answer and ran into its 2 s timeout.

`tests/catalog/test_catalog_members.py` leaves a write on one member only and checks that the other two serve nothing.

## Roles after a crash

A marker file alone cannot tell a learner from a voter. See [one](bugs/learner_marker_loses_catalog_write.md) and
[another](bugs/crash_after_rejoin_blocks_catalog.md) consequence, and their fixes.
