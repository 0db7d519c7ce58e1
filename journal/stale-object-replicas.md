# Garage replicas with an old or empty disk

## Problem

Garage writes to two of three replicas and reads from the first two that answer. The quorums intersect only if no
replica forgets a write, and a restarted node answers before it has caught up.

Random schedules did not expose this in 12 old or empty Garage disks, probably because the workload replaces its
segments within seconds and workers cache them. A directed sequence did:

1. Copy the disk of host A. Stop host C.
2. Commit five batches, which A and B store.
3. Put A's old disk back. Start A and C.

For the 25 s that we watched, one endpoint listed 1 of the 5 commit records, and from 18 s on a second one did too. With
the catalog also lost, `catalog restore` saw no record and refused to run. Had it seen a prefix of the records, it would
have restored that prefix without an error and lost acknowledged commits (P1). The same quorum can answer a read with
`OBJECT_NOT_FOUND`, which is not retryable (P5); our two attempts to provoke that read correctly.

## Options

| Option | Assessment |
|---|---|
| Keep the node silent until it has caught up | Garage synchronizes over the port on which it answers, and we know of no learner state. |
| Tell operators to replace one disk at a time | The sequence needs only one replaced disk. |
| Confirm absence at every endpoint | Chosen. Objects are immutable, so only absence can be stale in a read, and B's endpoint reads B's replica. A listing can also have [deleted keys](bugs/deleted_record_in_listing_blocks_restore.md). |

A `NoSuchKey` is now repeated at every endpoint. A restore, and a commit that does not find its segments, use the union
of all endpoints' listings. An unreachable endpoint makes the error `UNAVAILABLE`. Successful requests cost nothing more.
`tests/fault/test_stale_replicas.py` failed before the change and passes after it.

## One-way reconnection

That test later failed with `UNAVAILABLE`: 15 s after A and C had restarted and reported ready, B still had no connection
to them. `deploy up` now asks each live peer to connect to the restarted host. In four trials each, B answered after 0.6,
0.6, 19.6 and over 20 s without the change, and at once with it. A first attempt to reproduce it, with one outage of 4 s,
showed no difference.

## Remaining risk

B's own replica is almost always among the first two to answer B, but Garage does not promise it. For a stale catalog together
with two stale replicas, see [the later fix](bugs/old_catalog_with_stale_replicas.md).
