# Starting 1,000 nodes against a small catalog

Three one-core etcd members never recovered after 800 workers started together (`many-machines.md`).

`python -m bench.metadata.overload registration --nodes 1000` reproduces it. Each simulated node has its own TLS
connections, and the three members share one core, which other jobs also used. A run observes the membership for 40 s.
Later runs on the same catalog start while the previous run's leases are still expiring, like a restart of the cluster.

| Version (cumulative) | First run | Later runs |
|---|---|---|
| 6 s leases, 300 ms timeouts, and a probe per node that lists all workers | 0 registered | |
| Without that probe | | 50 registered |
| Random first member, 2.5 s timeouts, jittered backoff, a lease sized by the current node count | All in 34 s | 110 registered |
| A first lease of 48 s, shortened once the count stops growing | All in 33 s | 124 registered |
| No failover while a TLS handshake is in progress | All in 11 s | 606 registered |
| Shorten only if the count is unchanged and was read within 100 ms | All in 7.7 s | All in 8.5 s, then all in 39 s |

We did not find why the last run was slow. It lost no node once all were registered.

## Wrong guesses

- Backoff and a cheaper probe were expected to suffice. They did not, because the timeouts themselves created work: a node
  that left a slow handshake began another on the next member, and every member ended with 1,004 connections.
- Sizing the lease by the node count fails exactly when it matters. In a simultaneous start every node counts almost none,
  and a catalog that loses leases reports a falling count, which shortens the remaining leases.
- Renewals are not free for followers. They forward each to the leader over HTTP, and during a burst the leader's peer port
  had 504 connections instead of 8. Long first leases keep renewals out of the burst.

## Failure detection

A dead worker now stays registered for up to 48 s in a cluster of 1,000. Queries do not wait for that, because calls and
probes mark it unresponsive. In the other direction, a lease no longer proves death: a coordinator asks a worker whose key has
disappeared, and keeps it while it answers. The same call is the readiness probe of `deploy up`.

Two options were not built. Freezing the membership when many leases end together needs a threshold, and would also keep the
workers of a failed rack. Renewing through coordinators would bound connections as well, but workers would need to discover them.
The catalog therefore still has one connection per node.
