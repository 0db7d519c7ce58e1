# Keeping the object store off the path of a query

**Problem.** S3's `SlowDown` stalled queries whose data every worker had cached. A query read the catalog's head, and for each new
head its coordinator read the manifest and checked that the commit record existed, inside the one batched call that all waiting
queries share. One throttled request therefore stopped every query on that coordinator. With a proxy that refuses only the commit
record's `PUT`, even `ATTACH` timed out.

| Option | Result |
|---|---|
| Shorter retry delays | Not built. It adds load to a store that asks for less, and a complete outage still stalls queries. |
| Serve the swapped head without its record | Rejected. After the loss of the catalog, a snapshot that a query had read would not exist. |
| The manifest in the catalog | Rejected. A manifest holds whole tree nodes, up to 2 MiB in ordinary commits, and etcd keeps every revision until compaction. |
| **A published head, and manifests sent between coordinators** | Built. |

The swap also stores the parent's record as "published". The committer publishes the new head after its record is durable and before
it acknowledges. Queries read the published head, which is fresh enough for P3, because nothing later has been acknowledged or read.
This costs one more catalog write per commit. Garbage collection must still see the swapped head, since the swap deregisters the writer.

Each part has a test in `tests/object_store/test_throttling.py`. We did not measure the effect on query latency.

**A wrong guess.** The first version still stalled. To detect a catalog that restarted with old disks, a coordinator compared the sum of its
connection attempts to all members, and verified the head whenever that changed. Looking for the leader opens connections, and so does
every retry to a dead member. Only the connection that answered the read matters, so the counts are now kept by member, and all
connections are opened at the start.

**What remains.** The first query after an election or a reconnection verifies the head against the store, because the Raft term alone
can repeat after a rollback. That is what removed the stale read of up to 2 s after a catalog restart.

## Host names in the load balancer

HAProxy 2.6 resolves a name once. Its `resolvers` section queries DNS directly, without `/etc/hosts` or search domains. Its runtime
command `set server ... addr` changed an existing address, but refused a server that had started unresolved ("Update for the current
server address family is only supported through configuration file"). A supervisor therefore resolves the names and restarts HAProxy
after a change, which closes the clients' connections once; they resume.
