# Partitioning a large upload

**Problem.** q08 joins 4.6 to 6.1 million uploaded rows on a route and a date, and almost every execution has a new date literal, so a new upload.
Each worker received, decoded and indexed all of it: 145 to 210 ms on an idle machine, beside 3 ms for its scan. The cost grew with the worker count, and each worker held
the whole index while its task waited. But a row group has one date and a narrow range of routes, so it can match few of those rows.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Assessment |
|---|---|
| A worker filters the rows while it decodes | Each worker still receives, hashes and decompresses everything, about a third of the cost. |
| The client sorts the upload, and a worker fetches some batches | A worker needs about 1,000 rows of each day, far less than a batch. The sort costs the laptop more than the workers save. |
| A worker asks the coordinator for the rows within its ranges | Needs a decoded, indexed copy on the coordinator, and a new call. |
| A shuffle stage routes the rows | Its partitions depend on the placement of a later stage, and it adds a round of queueing. |
| **The coordinator scatters the rows once the scan's tasks exist** | One pass. A part is an ordinary upload with its own digest, so workers, relays and retries are unchanged. |

A grid over the two most selective keys maps a row to a bit set of recipients with two shifts and a load. A search among the bounds of 4,000 row groups would
take about 12 steps per key. The grid can only add recipients, which costs time and changes no result.

A late run is small but spans all routes of its day, so its worker needs that whole day. With about 26 late runs over 25 partitions each, we estimated six copies of the upload. For these joins only,
the small segments of a partition therefore share a worker. That gives them a second place in the caches. Its own gain was not measured.

## Measurements

q08 with a random date shift on 20.8 million rows that have the routes and the sorted runs of the slice 1/64, 32 workers of one thread, one session. `max_gather_rows` was raised, because
so small a table would otherwise be sent to the upload. The machine's load was 55 on 32 cores. Runs of 6 s, in this order:

| | Queries | Workers' CPU per query, ms | Coordinator's, ms | p50, ms |
|---|---|---|---|---|
| Partitioned, first run after a restart | 10 | 976 | 330 | 458 |
| Whole | 3 | 14,390 | 223 | 1,906 |
| Partitioned | 15 | 434 | 229 | 317 |
| Partitioned | 14 | 428 | 258 | 358 |

The whole upload's figure includes first touches of memory; at 170 ms per worker it would be 5,400. These segments have one row group each, so the bounds of row groups
within a segment are covered only by unit tests.

## What remains

- The scatter takes one coordinator thread about 200 ms before any task starts. Its profile is flat: clearing memory 12%, SHA-256 8%, the grid 7%.
- A repeated upload is divided again, where workers used to have it indexed. After half as many divisions as there are workers, it is sent whole.
- A scan that is planned in batches decodes the upload once per batch.
- The planner still prices a broadcast at one index per worker, so it can choose a shuffle where parts would be cheaper.
- String keys are not partitioned. Neither is a plan of 50,000 routes, because every worker has row groups over all routes.
