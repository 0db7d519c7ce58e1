# Cold reads from a large cluster

With empty caches, 927 workers overloaded 40 one-core Garage nodes and no query finished (`many-machines.md`). A worker could
have 64 reads in flight, so a node's queue took longer than the 5 s timeout. Clients then closed their connections and repeated
the reads, each with a new TLS handshake under a 2 s timeout.

A cluster-wide limit would need a coordinator on the path of every read, and a fixed limit per worker suits only one ratio of
workers to storage nodes. Each process instead runs congestion control on its reads of 256 KiB or more:

- The limit starts at 2, doubles while reads are fast, and halves when a MiB takes over 500 ms. On a distant store, the target
  rises to twice the lowest latency seen, up to 2 s. The limit restarts after 2 s without use.
- A read keeps its slot during retries, which makes a separate retry budget unnecessary.
- Smaller reads, such as manifests, bypass the limit. Compaction's 4 MiB reads queue behind the 1 MiB reads of queries.
- The progress timeout follows recent latencies, from 5 to 20 s.
- Hosts are assigned to endpoints in turn instead of by hash. Its gain was not measured.

`python -m bench.metadata.overload reads --nodes 100` runs 1,600 readers for 40 s against Garage and its TLS proxy on one core.
Other jobs took a varying share of that core, so compare the failures rather than the rates. The limit and the timeout were only
measured together.

| Version | MiB/s | Reads that failed after all retries |
|---|---|---|
| Before | 18, 35, 88 | 4,704, 4,075, 2,900 |
| Initial limit 4 | 44 | 83 |
| Initial limit 2 | 51, 48, not recorded, 168 | 0, 0, 0, 1,538 |

Before, 45 to 87% of the reads failed, so a query that needs thousands could never finish.
The last run did not log its errors, but matches the failure in the last section.

A single node with 16 readers (`--nodes 1`) read 195, 168 and 77 MiB/s, against 208, 91 and 65 before, in alternating runs.
Slow start adds up to three round trips to the beginning of its cold query; we did not measure that.

The limit cannot fall below one read per process, so a storage node must serve one MiB to each of its clients within 20 s.

## The proxy starved TLS handshakes

About half of later runs had over 1,000 failures at a normal throughput. They came in a burst after 19 s, the sum of four connection
timeouts, and each failed the 15 other reads of its node. A probe connected in 0.3 ms, but its TLS handshake took 2 s to over 10 s
while HAProxy served the nodes that had connected first. We first suspected a stall of Garage, but its CPU time grew steadily.

We infer that HAProxy advances few handshakes per polling round, and a round of 200 busy connections is long. The proxy now has
`tune.maxpollevents 8`. Lowering `tune.runqueue-depth` too gained nothing clear in one run. Seven alternating runs each:

| | Runs with failed reads | Slowest of three probe handshakes per run, s | MiB/s |
|---|---|---|---|
| Default | 3 | 0.04 to over 10 | 104 to 146, and one not recorded |
| 8 events per round | 0 | 0.04 to 1.3 | 104 to 170 |
