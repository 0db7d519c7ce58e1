# One stream to each worker

**Problem.** With only queries that views answer, fixed costs limited the cluster: a worker had up to 572 threads, had served 43,718
`ReleaseQueries` calls, which include its probes, beside 2,122 `RunTasks` calls, and 41% of the queries were retried without a fault at 1,500 in
flight. Every call was a gRPC stream, and held a worker's thread until its last task ended.

## Choices

| Question | Choice | Alternative |
|---|---|---|
| Transport | One bidirectional gRPC stream on the callback API | Own framing on TLS sockets would avoid gRPC's thread hops, but duplicate its keepalive and certificates. Not built. |
| Batching | What is queued during a write shares the next | The 3 ms delay of results was deleted, because it needs a timer per call. |
| Requests | Serialized separately, as bytes | As nested messages, one malformed or oversized request would fail every call of the stream. |
| Remote inputs | A pool thread fetches them before the tasks are queued | In a task, the wait would hold one of the few started-task slots. A bounded pool would queue small uploads behind a large one. |
| Shutdown | The worker refuses new calls, and ends the stream with OK | gRPC's graceful shutdown alone waits for idle streams, and would make refused calls look like crashes. |

## Measurements

`python -m bench.fixed_cost --seconds 5`: 8 workers, 32 sessions, every answer checked. Three alternating rounds on a 32-core machine whose load
rose from 45 to 73, so only the CPU times within a round can be compared. They are per query.

| Build | Coordinator, ms | All workers, ms | Most threads on a worker |
|---|---|---|---|
| `6fb4b1f8` | 3.52, 3.32, 3.81 | 8.42, 7.70, 9.24 | 86, 104, 102 |
| The stream | 2.91, 3.13, 3.25 | 7.39, 8.46, 8.95 | 73, 77, 76 |
| Also without a result buffer, a search of DuckDB's settings and a lookup of SHA-256 per task | 2.68, 3.36, 3.09 | 6.76, 8.45, 8.00 | 72, 76, 77 |

The stream saves the coordinator 6 to 17%. The workers' gains are within this noise.

The same benchmark on an idle machine of 32 cores, three alternating runs of 2 to 8 s. *After* also has the overlapped read below and writes
outside the locks. Clients share the machine, and no query failed except 4.3% of one run before, at 1,500.

| In flight | | Queries per second | p50, ms | p99, ms | Retried, % | Coordinator, ms | Workers, ms | Threads of a worker |
|---|---|---|---|---|---|---|---|---|
| 32 | Before | 1,248 to 1,348 | 21 to 23 | 35 to 38 | 0 | 3.8 to 4.0 | 8.6 to 9.1 | 86 to 91 |
| | After | 1,370 to 1,395 | 19 to 20 | **47 to 50** | 0 | 3.1 to 3.2 | 7.8 to 7.9 | 77 to 80 |
| 1,500 | Before | 225 to 229 | 3,710 to 5,001 | 10,523 to 12,562 | 28 to 32 | 19 to 20 | 15 to 22 | 371 to 721 |
| | After | 472 to 517 | 2,799 to 2,869 | 4,889 to 5,807 | 0 | 9.8 to 10.5 | 10.2 to 10.7 | 77 to 78 |

The p99 at 32 in flight is worse, and the cause was not found. At 1,500, throughput is 36% of that at 32. The coordinator has a thread for each query, up to 1,682, and three
times the CPU time per query; it was not profiled there.

## The head's read beside the first stage

A query starts on the head that another read within 200 ms. Its own thread, which would otherwise wait for results, then makes the usual read, so the
overlap needs no further thread. Planning is not overlapped, and the query notices no cancellation during that read. For a lone session, the p50 was 7.0, 7.6 and 7.6 ms,
against 8.3, 8.3 and 9.9 with `--disabled-passes overlap_head_read`, and 9.3, 8.8 and 10.1 before the stream.

## The cost of a message

**A wrong guess.** We expected the stream to remove most of gRPC's cost. But `sendmsg`, wake-ups and gRPC's event threads keep about their share,
probably because few messages share a write at this load. The first version also wrote under the stream's locks, and 6% of the coordinator's
samples were waits for them; its effect was not measured separately.

## What remains

Shares of the samples in that benchmark, with the stream:

| Process | Share |
|---|---|
| Coordinator | gRPC's event threads 31%, sending calls 20%, planning 14% |
| Worker | gRPC's event threads 18%, sending results 11%, building the plan 17% (deserializing 9, binding the scan 7), DuckDB's preparation and execution 33%, of which the scan is 6 |

Prepared stages and a plan cache were not built. They could save at most a fifth of a worker's time and a seventh of the coordinator's
here, and need literals as parameters, because each query has new ones. Most of the cost is per call and per task, so fewer tasks for
a small query would save more.
