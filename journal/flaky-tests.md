# Flaky tests

## The failure

One CI run failed because the shuffle test saw `retry_count` 1 after it paused a worker, and expected more. The rows were
right. Alternating its kill and pause cases 12 times, while reading the worker's call counters, gave 15 to 38 retries in
23 runs and 0 in one. In that run the worker had served no `RunTasks` call: the previous case had just restarted it, and
the coordinator avoids a lost worker until a probe succeeds, which the reconnect backoff delays by up to 0.5 s. The scan
stage takes about as long. A worker that returns between the two stages gets only a partition task, which explains one
retry. The system was right, and the test did not force its premise.

| Option | Verdict |
|---|---|
| Wait until the worker gets tasks, then poll for the second stage | The fault must still arrive within the 1 s of that stage, and a 150 ms stall removes the worker again. |
| Hold the query by pausing the object store | Hedges of the blocked scan count as retries. |
| A fault point in `FetchBatches` | Deterministic, but weaker: no consumer has read the lost output, so mixing two attempts goes unnoticed. |
| A fault point at the end of a partition task that read the worker's own output | Chosen. Reaching it proves the premise, and the other consumers can already have committed. |

With the restart of a nondeterministic stage's consumers disabled, the new test failed in 4 of 4 runs, with counts such
as 3,000,145 for 3,000,000 rows.

## The same class elsewhere

| Assumption | Replacement |
|---|---|
| A polling thread drops a connection before a 12 MB upload ends | The proxy drops it at a byte count. |
| The only listed query is the test's own | The test first waits until every coordinator is idle. |
| A coordinator lists the queries of a peer that just restarted | The test waits for the row. |
| A query reaches a killed worker before it restarts | The restart waits for a retry. |
| A released port stays free | The port stays bound, without listening. |
| A scan runs once | One cached copy is allowed per hedge. |

## Flaky tests that were right

`CREATE TABLE AS` of a 960 MB download sometimes exceeded the test's 4 GiB cap on the client. Its resident memory was
3.1 GiB, against 1.2 GiB for the same table in plain DuckDB. We first suspected heap fragmentation, but glibc's arena and
mmap settings changed it by about 10%. A profile of page faults showed `ChunkVectorInfo`: DuckDB's ordered insert keeps 32 KiB
of version data for each vector that it receives in two parts, and one partial chunk at the end of a batch misaligns all
later ones. `ChunkCoalescer` now fills the chunks. For 40 million rows, resident memory fell from 1,178 to 678 MiB (one run).

The backpressure test failed once on a loaded machine. A client that had read one row then received 8 to 76 MiB of a
90 MiB result (8 runs): gRPC sizes its window by the bytes that arrive during a ping, and scheduling delays lengthen
pings. With a fixed window of 8 MiB it receives 9 to 13 MiB (4 runs, 45 MiB result). The window limits one download to
8 MiB per round trip, which is 1.7 Gbit/s at 40 ms.

## The test's own gRPC client hung at exit

`test_message_limit` timed out once on the 256 MiB message. We suspected the server's flow control. In a loop, 2 of 306 calls
hung, and both had already printed status 0: Node.js 26 was blocked in `process.exit()`. The script now ends with SIGKILL.
