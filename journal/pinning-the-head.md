# Pinning the head

Every query must read a head that includes all acknowledged commits and keep it from garbage collection. The starting
design made that a catalog write per batch of queries, which puts an fsync on a majority on every query's path.

Collection retains everything from the horizon on, and the horizon cannot pass a pin. So one pin per coordinator, at its
oldest snapshot in use, already protects any later head. A query needs only a linearizable read of two keys: the head and
that pin. A background task moves the pin up, at most five times a second.

## Measurements

`PYTHONPATH=tests python -m bench.metadata.run pins`: three etcd members on one 32-core virtual machine with a load
average of 40 to 70 from other work. Each thread pins about 20 times a second. Medians of three alternating runs, with
ranges. The CPU time is that of all three members and includes their idle cost.

| 150 threads | p50 ms | p99 ms | etcd CPU µs per pin |
|---|---|---|---|
| Write | 6.4 (3.3–8.1) | 19.9 (10.8–25.0) | 909 (830–1252) |
| Write, batched | 4.4 (4.0–5.0) | 11.5 (10.4–13.7) | 500 (466–553) |
| Read | 1.7 (1.5–3.1) | 8.0 (5.3–12.1) | 741 (724–935) |
| **Read, batched** | 2.4 (1.6–2.5) | 7.4 (2.9–9.4) | 436 (426–537) |

With one thread, the p50 is 2.2 ms for a read and 2.9 ms for a write. Batching reads costs some latency, because a query
can wait for the read in flight, but it bounds the catalog's load by the number of coordinators.

Wrong guess: that a read would cost far less CPU than a write. It saves 13%. A linearizable read still exchanges a
heartbeat with every member.

| 20 threads, batched reads | p50 ms, follower | p50 ms, leader | CPU µs, follower | CPU µs, leader |
|---|---|---|---|---|
| Default | 2.9 | **2.3** | 2477 | 2269 |
| `GOMAXPROCS=2` | 3.4 | 2.6 | 2286 | 2062 |
| `GOMAXPROCS=1` | 3.9 | 2.8 | 1762 | 1702 |
| `GOMAXPROCS=1 GOGC=400` | 4.3 | 3.4 | 2029 | 1828 |

The leader won every row, so coordinators now look it up every 2 s; the first table predates that. Limiting Go's threads
trades latency for CPU and was not adopted.

## Larger batches under load

At 100 queries a second a read ends before the next query arrives, so nothing was batched, and etcd took 5 to 6% of the
servers' CPU time and 59 of a query's 230 context switches. A read now waits until an eighth of the shortest recent
query's run time, at most 50 ms, has passed since the previous read. On a saturated cluster that time would be spent in a
worker's queue anyway, and a lone client's previous read is always older. A commit ends the wait at once. etcd's share
fell to 2.9, 3.8 and 3.2% in three profiles. At 12 queries a second the three members still use 0.17 cores.

## What remains

At 400 queries a second, etcd used about 0.8 cores on this machine. Read leases would remove that: a coordinator serves
a cached head, and each commit waits until every coordinator has seen it or lost its lease. Freshness would then depend
on clocks and a paused coordinator would stall commits, so it was not built.

## Details that matter for safety

- Each position of the pin has its own lease. With one lease, a put that timed out but applied later would block
  collection for as long as the coordinator lived.
- While the pin moves up, a query can start to use a snapshot that only the old position protects. The move checks for
  that before it gives up the old position.
- The design relies on linearizable reads. Some later etcd 3.4 releases can return a stale read after a process pause,
  so check for that defect before changing the version.

## A cached head after the catalog loses commits

A coordinator compared a head with the commit records only when the head changed, and every 2 s. A
[flaky test](flaky-tests.md) showed a node that served its cached head although another catalog had committed since. The fixture was
wrong, but a deployment can reach the same state: a paused coordinator misses a commit, and the whole catalog restarts with disks
that end at that coordinator's head. A test of this read a stale snapshot in 10 of 10 runs. We had assumed that an old disk always
changes the head that a coordinator sees.

| Option | Outcome |
|---|---|
| List the commit records for every read | Not built. It adds an object store round trip to every query. |
| Verify again when etcd's Raft term changes | 0 of 40 runs were stale. But a cold backup starts in the same term as the disk that it replaces, and a test of that was stale in 4 of 10 runs. |
| Also verify after 1 s without a successful read | Chosen. Coordinators read every 200 ms, so this costs nothing without a fault. |

Our first version measured that second from the start of the previous read. One verification of over 1 s would then have caused the
next, for as long as the object store was slow. A catalog that returns within 1 s, with the same head and the same term, is still
noticed only by the periodic check.

## A pin that outlives its call

An autocommit query was protected only by its coordinator's pin, which advances when the call ends. A test that breaks
the connection in the middle of a result, commits and collects made the resume fail with `SNAPSHOT_EXPIRED`.

| Option | Outcome |
|---|---|
| Hold every broken call's snapshot for the lease TTL | Not built. A server cannot tell a broken call from a cancelled one, so Ctrl-C would hold the pin too. It also misses a call that ends while its result is in a proxy's buffer. |
| A leased pin for every query | Not built. It brings back the catalog writes per query that are measured above. |
| A leased pin before the first of several chunks | Chosen. Only a client that holds part of a result needs the same snapshot again; any other starts on the head. |

The client renews and releases the pin as it does a transaction's. Every batch above 4 KiB used to be its own chunk, which
would have given q04's 20 KB a pin, so a chunk now has at least 256 KiB. A larger result pays two catalog writes and one
round trip for the release. A client that is killed, or cancels while the pin is in transit, leaves it for the lease TTL.
