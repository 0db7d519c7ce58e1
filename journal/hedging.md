# Tail latency when a worker dies or pauses

**Problem.** A paused worker keeps its connections open, and every query has a task on it. A dead one is noticed at once,
but its replacement starts cold.

Setup: 16 closed-loop clients running q01 to q06 over 50 million shipments, 4 workers of 4 threads, on a 32-core virtual
machine with a load average of 50 to 110 from other jobs. Each cell is the p99 in ms for the 5 s before and the 10 s
after the fault. Variants alternated. No query failed in any run.

| Fault | Variant | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Pause | Without hedging | 289 to 6,216 | 292 to 5,124 | 267 to 5,514 |
| Pause | With hedging | 265 to 392 | 347 to 550 | 282 to 386 |
| Kill | Without second copies | 248 to 1,103 | 405 to 1,256 | 218 to 1,048 |
| Kill | With second copies | 310 to 451 | 311 to 530 | 296 to 494 |

**Hedging follows probes, not task durations.** Under load a task is usually slow because it is queued or loading a
column, and a duplicate adds to both. A probe needs no CPU slot, so it separates a stopped worker from a busy one, and
all queries share its verdict. Hedging by duration remains, with a high threshold. [Work stealing](work-stealing.md) is the alternative.

**A retried scan is divided.** One task's row groups have different second choices, so a retry on any single worker
would be mostly cold. An attempt therefore has one part per worker, and the parts commit together.

**Second copies go to disk,** so that they never displace first copies from memory. Reads from the object store still
follow a kill: the load bound sends some row groups to a third worker, and new second copies are made.

## Hedging on a saturated cluster

On 10 machines with 150 queries in flight, throughput fell from 39 to 28 queries a second with the workers half idle,
and 18% of the queries retried a task. The duration rule was hedging tasks that were only queued, and the hedges read
cold row groups. Four changes went in, without separate measurements:

- A slow scan is hedged only if its worker finishes no other task, and at most once a second per coordinator.
- The probe interval and timeout follow the worker's task and probe latencies.
- A retry goes to the next choice without balancing, which had sent row groups to cold third choices.
- A stall of under a second no longer makes the cache warmer create new copies.
