# The fault harness

## Problem

The promises concern what clients observe, so the check must not depend on the system's own account of its state. The
recorder and checker use only the commands and the extension.

## Design

| Question | Choice | Alternative |
|---|---|---|
| Expected results | Replay acknowledged batches into plain DuckDB in snapshot order and run the same SQL. Writers repeat a batch until it is acknowledged, so no outcome stays unknown and no search over orders is needed. | `splitplan_snapshots()` would trust the system, and zero retention empties it. |
| Nondeterministic stages | Queries that route rows by `random()` but have one correct result. | |
| Partitions and disks | A network namespace and a tmpfs per host, inside a user namespace. Blackhole rules drop one direction. | Proxies cannot intercept the addresses that nodes advertise. |
| Fault points | A preloaded library points `SPLITPLAN_CRASH_AT` at shared memory and turns the kill into a stall. A running coordinator is then killed, partitioned or resumed there. | Restarting with the variable set tests only a process's first commit. |
| 503s and truncation | The same library, in Garage's socket calls. | An HTTP proxy would need the TLS keys and bypass the partitions. |

A tmpfs makes `fsync` free, so these runs say nothing about power loss; see [power-loss.md](power-loss.md).

## Does the checker detect anything?

Each row removed one mechanism with a temporary patch.

| Removed | Faults | Violations |
|---|---|---|
| The batch id lookup and the swap's condition on it | 4 crashes during commits | 15 of P1, 127 of P2 |
| Pins as a bound on the horizon | 20 worker kills | 47 of P5 |
| Deduplication of hedged attempts | 12 worker pauses | 12 of P2 |
| Deduplication of a resumed result's chunks | 40 kills of coordinators and load balancers | 1 of P5: the client's row count check failed |
| The restart of a nondeterministic stage's consumers | 40 worker kills | **None** at first; 3 of P2 after the change below |

The last two showed gaps in the harness. Small outputs are returned inline and consumers finish within milliseconds of
each other, so a kill almost never met partly consumed output. One query now has wide rows and a slow partition. Kills
also rarely met a result in transit, so a new fault cuts large sends in the load balancer: 25 of them made 42 reads
retry and 19 end with `UNIT_LOST`.

## What it found

The first 1,041 faults (14,665 reads, 3,836 batches) gave no wrong or stale answer, lost write or hang, and two
violations of P5, the first two rows below.

| Symptom | Cause | Change |
|---|---|---|
| `CORRUPT_OBJECT` for an intact segment | A response that ends within its headers reaches us as a success with no body. A listing came back empty in the same way. | Both are retried. |
| `--replace-where` failed with `INVALID_INPUT` | A worker's disk was full. | The error is retryable, so the rewrite moves to another worker. |
| `catalog restore` missed commits | [Stale Garage replicas](stale-object-replicas.md) | Absence is confirmed at every endpoint. |
| The long query failed with `WORKERS_CRASHED` at the second kill | Its tasks were in flight for longer than the 30 s between kills, so one was blamed for two crashes. | See below. |
| `SNAPSHOT_EXPIRED` after 1.3 s, once in those 25 faults | An autocommit query's pin ended with its call. | [A leased pin](pinning-the-head.md#a-pin-that-outlives-its-call). The checker still accepts this error during any fault outside the workers. |

Ignoring all crashes that are far apart would let a skewed partition exhaust the memory of nine workers in turn. The
count is therefore reset only for a scan task, over 10 s after its last failure, once another task of its stage has
finished. A long shuffle task that meets two unrelated failures still fails its query.

To keep an autocommit pin across a dropped connection, each streamed result could take a client pin, at two synced
catalog writes per query. Or the coordinator could hold the snapshot for a lease TTL after each call, but it cannot tell
a dropped connection from Ctrl-C, which must free the pin. The default retention of 24 hours covers the gap.

## Longer runs

These used two tables and 11 of the queries, and a build without the partial-result cache and relays. On one shared
32-core machine:

| Run | Faults | Reads | Batches | Violations | Reads that failed |
|---|---|---|---|---|---|
| All faults, seeds 1 to 7 | 1,011 | 16,043 | 3,590 | 0 | 33 retryable (0.21%); 233 while a segment was damaged |
| One worker at a time | 59 | 839 | 250 | 0 | 0 |
| Beside the long query | 29 worker kills | 264 | 745 | 0 | 0 |

In the first run the slowest read took 27 s and the slowest write 40 s, and no download exceeded a third of its bound.
The long query ran 241 tasks for 1,047 s while its table was compacted and partly replaced. Its result was exact, and its
240 segments were deleted within 8 s of its end.

On ten separate machines, over 20 power losses, pauses and partitions of single hosts or groups gave no violation in 2,069 reads
and 130 batches; 2 reads ended in a retryable error. With 150 queries in flight there, each of 11 zero-retention collections
advanced the horizon to the head and deleted objects, and none of 35,736 queries failed.

## Faults of the harness itself

- The library read the null buffer of HAProxy's `recv` and crashed it. The check for unexpected exits caught that.
- A clock jump makes a commit that waits for another return the retryable `OVERLOADED` early. We did not establish
  whether a real clock step does too.
- On other machines the namespaces did not route. A new network namespace inherits the machine's IPv4 settings. Trying
  them one at a time, `arp_ignore=1` or `2` broke every link, and `ip_forward=1` with `default.forwarding=0` broke
  host-to-host traffic, because writing an unchanged `ip_forward` propagates nothing. `rp_filter`, `arp_filter` and
  `arp_announce` were harmless, and addresses cannot collide outside the namespace. The testbed now sets all of them.
