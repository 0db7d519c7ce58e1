# False retries and wide shuffles on a large cluster

**Problem.** 927 one-core workers ran 50 queries per second while 27% busy, and 30% of the short queries had a retry with
no fault injected ([many-machines.md](many-machines.md)). Nothing recorded why, so the first change was a cause for each
retry. The figures below are from one machine, and do not prove which defect limited that run.

## Method

Clusters ran on 6 cores of a shared virtual machine, without TLS, on 19.2 million shipments. CPU times vary by up to 2x
between runs, so counts are the reliable figures. Answers were not checked in these runs; the relay tests check them.

- **128 workers,** 2 coordinators and the freight mix with 2 queries in flight. The kernel has no `netem`, so "delay" keeps
  3 random workers stopped at all times, for 100 to 700 ms each.
- **928 worker names** on 32 processes, with 3,000 small row groups and the planner's row counts multiplied by 146, through
  a temporary patch. Plans, task counts and a coordinator's calls are those of 2.8 billion rows, but bytes are not.

## Retries

| 128 workers, one run each | Queries | Retried queries, before | After | Attempts repeated, before | After | Short p99 ms, before | After |
|---|---|---|---|---|---|---|---|
| No fault | 100 | 8 | 0 | 170 | 0 | 2,328 | 2,289 |
| Delay | 200 | 6 | 1 | 288 | 1 | 1,431 | 1,704 |
| 7 workers killed | 100 | 8 | 6 | 27 | 33 | 833 | 1,073 |

No query failed. After the delay phase the coordinators had called 71 and 85 workers before, and 48 and 64 after, which
is three and four whole columns. Latency did not improve here, where a hedge finds a local object store and a handshake
is free. Four changes went in together:

- **The probe timeout is 1 s with relays.** All 170 retries without a fault began with a probe that took over 150 ms. A query
  waits for hundreds of workers, so even a rare delay hits most queries. The price is that a real pause costs 1 s.
- **A worker is probed through the relay that reported it.** The coordinator used to open its own connection, and avoided
  the worker until that handshake ended.
- **Merged output replaces a hedge that won.** It used to be discarded, and its other tasks ran again: 14 of the 170.
  Replacing is safe because only first attempts are merged, so no consumer has read the stage.
- **The row groups of an unresponsive worker become tasks of their next choices.** They used to run there but belong to the
  first group, so they were not merged, and their readers needed connections between groups.

A false stall is most expensive in a shuffle: 5 outputs presumed lost restarted 256 tasks.

## Shuffle width

Each partition of a grid shuffle calls every group, so 256 partitions make about 8,000 fetches per large input. The count
now follows the estimated rows. With 928 names, two runs each, in CPU ms per query:

| Query | Partition tasks | Coordinators | Workers |
|---|---|---|---|
| q08 | 256 to 64 | 399, 407 to 183, 188 | 15,879, 16,363 to 4,987, 4,834 |
| q09 | 256 to 152 | 765, 893 to 560, 545 | 32,509, 35,253 to 19,223, 17,407 |
| q02 | 25 to 8 | Within noise | Within noise |

q02 has 60 groups, and shuffles only because nothing bounds the distinct values of a string column.

**A relay must not change within a query.** A busy relay passes its column to a neighbour. Once backlogs were averaged over
250 ms instead of 2 s, that happened between stages. Merged output then seemed not to be on a relay, and q06, q07 and q10
ran a merge stage that they had skipped before, of 864 tasks for q06. A query now keeps its workers while they respond.

## Changes made without a measurement

Loopback cannot show their effect.

- **Upload trees of degree 3 above 1 MiB.** A relay sent every copy for its group itself, about 100 MB for a 9 MB upload. A
  relay that asked its parent too early, or waited over 1 s, fell back to the coordinator. A parent now fetches the upload
  on demand. Small uploads stay direct, because a paused parent would block its children for 7 s.
- **Separate caches for small and large uploads.** Fourteen uploads of 9 MB filled the shared cache of a 4 GiB machine.
- **Overlapping fetches.** A task called its 32 sources in turn, and waited for each one's handshake and scheduling delay.
- **Pings on idle connections,** every 10 s, since that network delays the first packet after 30 s of silence.
- **Relays batch results and check every 100 ms,** instead of waking the coordinator for each task.

## Wrong guesses

**Merging tiny outputs too** would cut q01's messages to the coordinator from 367 to 32. Its CPU was 90 and 83 ms with the
merge and 69 ms without, and each merge waits in another run queue, so the change was dropped. A coordinator's profile is
flat: gRPC's threads take 44%, starting calls 8%, cache warming 5%, and planning and task creation 2% each.

**Threads and memory are not the limit.** 600 queries in flight on 32 workers finished without an error, with 2 retried
queries and a peak of 834 MiB per worker. Waiting is not free, though. With 500 in flight a query cost the workers 964 ms of
CPU, against 436 ms with 6 in flight and warmer caches. The difference is 7% of a core per worker.

**Half of the workers' CPU was gRPC's idle threads** in the first rehearsal, because it starts 16 per process on this
machine. Later runs preloaded a library that reports one core to gRPC.

## Not solved

A peer is first connected by the query that needs it, and a change of membership moves some workers to other groups and
columns. The workers that hold the most recent row groups have a task in nearly every query, whatever the tree does.
