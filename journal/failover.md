# Correlated worker failures, silent coordinators and thread limits

On [40 machines](many-machines.md), killing three workers at once failed 116 queries, and a coordinator that was paused or
cut off from the catalog held its queries for the whole fault.

`python -m bench.experiments.failover DIR` reproduces these on one machine, with 8 workers, 3 coordinators, TLS and HAProxy in
network namespaces. Twelve sessions repeat a query and check its answer. Each cell is one run at a load average of 90 to 250.
Four reconnections are the sessions of one coordinator.

| Fault | Failed queries, before and after | Slowest query, s | Reconnections |
|---|---|---|---|
| 3 workers killed 50 ms apart | **8, 0** | 0.6, 0.5 | 0, 0 |
| 6 workers killed 50 ms apart | **12, 0** | 0.8, 2.7 | 0, 0 |
| Coordinator paused for 15 s | 0, 0 | **9.0, 4.6** | 4, 4 |
| Coordinator cut off from the catalog for 15 s | 0, 0 | **15.7, 3.3** | 0, 4 |
| Each catalog member paused for 5 s in turn | 0, 0 | 4.3, 3.1 | 0, 0 |
| All catalog members paused for 6 s | 0, 0 | 6.5, 8.1 | 0, 0 |
| Coordinator paused for 1.2 s after every 0.2 s | 0, 0 | 2.7, 2.6 | 0, 0 |
| Coordinator on one core with 100 busy processes | 0, 0 | 17.3, 11.6 | 0, 0 |

## Workers that die together

A task that lost two workers failed its query. But a retry or hedge starts within milliseconds, and a killed process keeps its
sockets until it has freed its memory, so the second worker was often already dead.

| Option | Outcome |
|---|---|
| A higher limit alone | Not built. It must exceed the size of a rack, and a harmful query would crash that many workers. |
| Count a worker only if it answered after the previous crash | Not built. A rack does not fail in one instant. |
| Delay every retry | Not built. It adds the delay to the p99 after a single failure. |
| Count concurrent attempts once, and allow a third attempt after 2 s | Chosen. A harmful task crashes three workers instead of two, plus those of its hedges, and at most nine attempts fail. |

This also replaced the special case for a partitioned relay, because a third attempt bypasses relays.

## A coordinator without the catalog

Its calls waited 10 s for the catalog, and the client then retried on the same connection. A shorter timeout would not help:
`leastconn` sends a new connection back to the coordinator that just lost one, and an election would make every client reconnect.

A coordinator now compares itself with a peer. After 1 s without a successful catalog call, it asks a random peer for a new
linearizable read. If that succeeds, and two reads of its own from all members then time out, it closes its ports, which clients
and any load balancer already handle. In an election the peer fails too. An overload delays the peer's answer as well, and the
timeout of the two reads is 0.75 s plus four times that latency.

The cost is that running queries restart, although they need the catalog only to renew pins. A coordinator that reaches no
peer stays open, because it cannot exclude that it is the last one.

## A paused coordinator

HAProxy's check was a TLS handshake, which waits in gRPC's queues. Its timeout therefore had to cover an
[overload](overload.md), and a pause took 8 to 12 s to detect. The check now goes to a thread that only accepts and writes one
word, so it needs no more than a time slice, and its timeout is 1.5 s. In `bench.experiments.overload` with 186 sessions and 16
worker processes, no query failed with a connection error. The checks do not cross a client's link, and client pings are unchanged.

The metrics port was rejected, because slow readers could occupy its few threads. The costs are one more port, and that HAProxy
no longer detects a deadlock inside gRPC. A network that delays two checks in turn by 1.5 s still causes a false failover. None
of this has run on separate machines.

## Keepalives and the download bound

A silent query received 13.0 bytes per second with TLS over 120 s, and 17.7 inside `BEGIN`, where it also renews a pin. The 64 KiB
of P4 thus last about an hour. Detecting a silent coordinator in constant time needs a constant rate, and gRPC fixes a connection's
ping interval, so the interval cannot grow with a query's age. Without pings, a client that has no load balancer would wait for a
paused coordinator indefinitely.

## A node that cannot create a thread

A preloaded `pthread_create` failed half of its calls under 12 concurrent sessions. One of two workers had a segmentation fault,
and queries on the other had not ended after ten minutes: the CPU scheduler threw after it had removed a task from its queue.
Elsewhere the error was `INTERNAL`. With the fix, failure rates of 50, 90 and 100% gave only right answers and retryable errors.

| Creator | On failure |
|---|---|
| CPU scheduler | Tasks stay queued for an existing thread. Creation is tried again after 1 s. |
| Parallel reads, commit checks and rewrites | They run on the calling thread. |
| Our other threads | `OVERLOADED` |
| gRPC's handler pool | Refuses the call with "Server Threadpool Exhausted", which we report as `UNAVAILABLE`. Observed. |
| gRPC's event engine | Does not check the result, in the source of an earlier release. We did not observe it adding a thread. |
| DuckDB | Continues with the threads that it has, according to `task_scheduler.cpp`. |

A failure during a node's start was not tested.
