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
The last run is unexplained. It followed a run of the old version on the same Garage, and did not log its errors. The two runs
that we added with logging had none.

A single node with 16 readers (`--nodes 1`) read 195, 168 and 77 MiB/s, against 208, 91 and 65 before, in alternating runs.
Slow start adds up to three round trips to the beginning of its cold query; we did not measure that.

The limit cannot fall below one read per process, so a storage node must serve one MiB to each of its clients within 20 s.
