# Starting many Garage nodes

**Problem.** 64 busy Garage nodes of one core were not ready after 200 s, twice. An admin call exceeded 20 s, and the
[peer monitor](failure-detector.md) kept closing connections to live peers. We first blamed the monitor and turned it off above 12 nodes.

## The layout is the main cost

Garage finds a layout by a binary search over the total capacity, with a maximum flow at each step. `ApplyClusterLayout` for 64 nodes, on one idle server:

| Capacity of a node | A zone per host | One zone |
|---|---|---|
| 2^40 | 4.41 s | 0.78 s |
| 4,096 | 1.88 s | **0.32 s** |

After the layout was applied, all servers stayed busy in their own code and missed pings of 10 s. We infer that each verifies the layout again as
its peers acknowledge it; the binary has no symbols to confirm that. Capacities are only weights, and a host has one node, so both values could change.
Nodes that join an older layout copy its values, because a shared zone beside host zones would get only one replica of each partition.

## Fewer processes

Each admin call starts a process. Every launcher called every peer, and the monitor started one process per failed connection, about 6,000 in all.
Now one call connects all missing peers, and a node with an empty disk leaves the reverse direction to its peers' monitors. A peer that
does not answer no longer fails the start.

## Backoff in the monitor

A peer that answers within 2 s of being disconnected was alive. Each such error doubles the time for which a peer must stay silent after a verdict,
from 0.1 s up to 10 s, and that time halves every 30 s. The silence that causes a probe grows by 10 ms with each peer beyond ten, which bounds a node
at about 100 probes per second. The price is that 64 nodes detect a real pause 0.5 s later. The gain of the backoff by itself was not measured.

## Results

One run each. The local runs had 64 servers on 8 cores that other jobs also used.

| Variant | The bucket answers after | All `deploy up` succeed after |
|---|---|---|
| Local: backoff and one zone | 92 s | Over 110 s |
| Local: all changes | 61 s | 78 s, with 405 wrong disconnections |
| 48 idle machines of one core: all changes | 24 s | 34 s on the two that we read |
