# A scheduler core without I/O, and its simulator

**Problem.** At `ad3ebeb`, one class made the scheduling decisions, called gRPC and read the clock, so only a real cluster could show what a
change did. It had three admission limits, a separate rule that extended probe timeouts, and work stealing as a second way to start tasks.

## Structure

`QueryScheduler` takes task outcomes and a time, and emits actions through `SchedulerActions`. `AdmissionController`, `WorkerPool`, `WorkerStatus`
and the worker's `RunQueue` also take the time as an argument. `QueryExecutor` drives them with real calls, and `bench/simulator` with simulated ones.
Actions are calls of an interface rather than a returned list, because a task's request is built from the task graph as it is at that moment.

| Before | Now |
|---|---|
| A limit from the event delay, a limit on recent queries with relays, and an exception if all queries were old | One limit from the queue delay. Queries that run far longer than a typical one do not count. |
| More than 8 overdue probes added 4 s to every timeout for 10 s, with relays only | The delay that many probes share is part of the queue delay, and every timeout is at least three times that |
| Hedges for stalled workers, stalled relays and stragglers, and work stealing | One function finds the silent worker that an attempt waits for. Work stealing is deleted. |
| Partition tasks went round robin with relays, and by shares without | By shares, over the query's column. Without relays, that column is all workers. |
| Only scans with relays avoided an unresponsive worker when their tasks were created | All do, except in the last stage |

These went in together. We kept the placement rule and its constants, because they were tuned on many machines and could not be measured there again.

**The goal of 30 tuning constants was missed.** The same files have 94 named constants against 103: 15 for caches, 20 for the sizes of tasks, partitions and
messages, and 59 for the rest. Relays are also still a mode wherever merge stages are concerned.

## The simulator

```sh
make build TARGETS=scheduler_simulator
build/bin/scheduler_simulator --workers 2 --threads 4 --coordinators 1 --row-groups-per-thread 12 --task-seconds 0.002 --max-started-tasks 48
```

It replaces the [placement simulation](split-placement.md#cache-misses-on-905-workers) and takes its freight costs. The command above models the benchmark on one
machine. It gives 160 queries per second, a short p50 of 190 to 360 ms, a short p99 of 460 to 1,060 ms and a long p99 of 16 to 23 s.
[The real cluster](measured-service.md#the-delay-factor) had 130, 269 ms, 578 ms and 20 s. The simulator has no shuffles, merges, memory or evictions, and the lack of the last two
[misled us once](measured-service.md#large-queries-start-like-any-other). It also found the oscillation of the reference service before any real run did.

With 1,000 workers, 24 coordinators and 5% slow hosts, the second 10 s of one seed had 121 queries per second and a short p99 of 3.4 s, or 124 and 2.9 s with a paused
worker. With 1,500 in flight it had 183 per second and no retry, but had not reached a steady state. That is no evidence about real machines: 860 of them ran 60 per second.

## Hedging after a delay, or tied requests

A tied request goes to two workers, and the copy that starts first cancels the other. The model favors it: the second worker has all of the task's row groups in
memory, and the extra messages cost nothing. In the product, a task's row groups have different second choices, whose copies are on disk, and each call costs a
coordinator 0.4 ms. Hedging stays on in both columns. Cells are the short p99 in ms for seeds 1 to 3, on 40 workers of one thread, with `--windows 2 --window-seconds 15`.

| Condition | 6 in flight: hedging | Tied | 150 in flight: hedging | Tied |
|---|---|---|---|---|
| None | 82, 82, 86 | 77, 75, 78 | 934, 1,020, 825 | 1,590, 1,841, 871 |
| 5% of the hosts at a third of their speed | 168, 182, 152 | 88, 131, 86 | 2,414, 2,081, 1,863 | 1,449, 1,434, 992 |
| 2% CPU steal | 336, 289, 287 | 209, 171, 187 | 1,338, 1,319, 1,213 | 1,914, 1,272, 1,388 |
| One worker paused | 114, 90, 101 | 101, 83, 90 | 2,308, 1,155, 1,600 | 1,154, 1,865, 1,328 |
| One worker waits for storage | 1,553, 78, 1,336 | 5,805, 59, 3,302 | 5,804, 5,300, 5,553 | 1,067, 1,832, 814 |

**Choice: hedging.** On a healthy cluster at peak, tied requests had the higher p99 with each seed, although they halved the p50, and they double the calls. They do
win by a third to a half with slow hosts, and under steal below saturation. That is an upper bound, and using it needs a placement in which two workers
hold the same row groups. They remain in the simulator as `--tied-requests`.

## Overload

The limit on recent queries with relays is gone, so [the collapse experiment](overload.md#reproducing-the-collapse) ran again, once, with 860 worker names on 12 processes and phases
of 45 s, on a busy machine. 6 sessions finished 150 queries. 186 sessions finished 145, with 13 task retries, 93 `OVERLOADED` refusals and no other failure.

## Not solved

- **A worker that answers probes but waits for storage keeps its share.** It finishes no task, so it reports no backlog. Each query then waits for a hedge, and
  those are rate-limited: the last row above. The load signal should also travel on probe replies.
- `max_running_queries` counts long queries too, so a short one can wait behind that many.
- Under CPU steal and with slow hosts, the short p99 is 1.3 to 4 times that of a healthy cluster.
