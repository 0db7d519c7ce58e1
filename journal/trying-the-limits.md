# Trying the limits

Each limit was a constant with, at best, a test of the refusal. Running the largest *accepted* input under a 4 GiB
`RLIMIT_DATA` found two faults, and preparing the test found a third.

| Input | Fault | Change | Alternative |
|---|---|---|---|
| A cross product of 64 GB | The download limit was checked when a result task finished, so one task could fill a worker's disk. | The request carries the limit and `OutputWriter` stops at it. | A budget shared by the tasks needs progress messages. Without it, a query can hold the limit times its 4 result tasks per worker thread. |
| `UNION ALL` of 1,225 scans | All stages started at once, and each call holds a gRPC thread with an 8 MiB stack. Both workers exhausted the cap and exited. 250 joins had reached 140 threads. | A query runs 32 stages at once. | An asynchronous `RunTasks` handler would also bound the threads of many queries, but rewrites the service. |
| The same union | The stage planner chained the branches, which exceeded DuckDB's plan depth of 1,000. | It builds a balanced tree. | |

Wrong guesses:

- `sum(sin(sin(...)))` with 900 calls seemed to hang in placement. The profile showed expression comparisons in DuckDB's
  common subexpression optimizer, on the client. That optimizer skips filters, so the test nests the calls in `WHERE`.
- curl seemed sufficient as a raw gRPC client, but 7.88 once reported an empty reply for a call that the server refused
  at once. The tests use Node's HTTP/2 client.

A load of 10,001 one-row partitions was not refused within 120 s on a busy machine, because the count grew
as segments were written. Counting first would parse every input twice. A function around the partition expression now
counts its distinct hashes while the sort reads the rows, and the refusal takes under 2 s.
