# A coordinator that amplifies its own overload

[One queue delay](scheduler-core.md#structure) has since replaced the limit on recent queries and the timeout extension.

**The fixes below were not repeated on 1,000 machines.** One machine reproduces a collapse with the same symptoms, and the
fixes remove it there. That experiment slows only the coordinator, so a second cause in the workers or the network would not show.

## Problem

Commit a69b0de ran on 1,000 one-core machines: 860 live workers and 24 coordinators, with mutual TLS over a user-space
network tunnel. 150 queries in flight ran at 60 per second without errors. With 1,500 in flight, throughput fell to about 2 per
second for 130 s, and 984 requests failed with retryable connection errors. 105 workers had handled 1,500 without an error.

1. Each coordinator admitted all its 62 or so queries. It had about 300 threads and a load average of 10 to 15.
2. Its own delay made probes overdue, so it hedged. All coordinators together made 5,000 to 11,000 `RELAY_STALLED` and about
   1,000 `WORKER_STALLED` retries per second.
3. The hedges went to other relays, which needed new TLS connections. libcrypto and gRPC's event engine led the profile.
4. HAProxy's checks timed out, with about 120 DOWN events per load balancer. Each closed a coordinator's sessions, and the
   restarted queries added more load.

## First changes

| Change | Reason | Cost |
|---|---|---|
| With relays, at most `max(12, 10,000 * cores / workers)` recent queries run | A coordinator's work per query grows with the workers. One core handled 6 queries on 860 workers, but not 62. The constants are estimates. | Short queries can wait behind long ones |
| A query is recent for 10 s | Otherwise 12 long scans or idle readers would block a coordinator | Queries that take over 10 s still accumulate, by 12 every 10 s, up to `max_running_queries` |
| With relays, more than 8 overdue probes add 4 s to every probe timeout for 10 s | So many late probes usually share a cause that a hedge cannot avoid | Nine workers that really pause together cost 5 s instead of 1 s |
| HAProxy allows a handshake 4 s instead of 2 s | A busy coordinator is not a paused one | By calculation, a silent coordinator's sessions close after 8 to 12 s instead of 4 to 6 s |

Options rejected without a measurement:

- **A threshold of one worker in 32.** A coordinator probes only its relays, and a query has 32, so 27 would be nearly all.
- **No hedging at all during an overload.** The tasks of paused workers would then fail on the keepalive, after 7 s, and such
  failures count towards `WORKERS_CRASHED`.
- **More failed checks before HAProxy closes sessions.** A client's own pings give up after 13 s anyway.

Raising `inter` alone would not have been enough: with `timeout check` set, HAProxy limits a check's connection to the smaller
of `inter` and `timeout connect`. A [separate health port](failover.md#a-paused-coordinator) later replaced the handshake.

## An experiment that did not collapse

The first version of `bench.experiments.overload` registered 32 worker processes under 860 names, on 3 cores and without
TLS or HAProxy. One coordinator on a fourth core was paused for 300 ms after every 30 ms. Each session ran a sum over 64 small
segments, and checked the answer. A preloaded library reported one core to gRPC. Other jobs kept the machine's load average at
150 to 290, so times are unreliable. Runs alternated, and the admission limit and the timeout extension were not measured separately.

| Sessions, queries | Retries, before | After | Coordinator CPU s, before | After | Wall s, before | After |
|---|---|---|---|---|---|---|
| 62, 124 | 926 | 37 | 4.0 | 3.2 | 49.3 | 42.5 |
| 62, 124 | 56 | 49 | 4.3 | 2.3 | 29.3 | 24.4 |
| 62, 124 | 599 | 45 | 3.4 | 2.8 | 22.7 | 19.6 |
| 186, 186 | 8 | 0 | 4.9 | 3.9 | 19.6 | 19.0 |
| 62, 124, paused for 1.2 s after every 0.2 s | 91 | 151 | 3.1 | 2.2 | 21.9 | 29.8 |

No query failed in either version. **The last row got worse.** A paused coordinator is not short of CPU, so the likely cause is
that each of the 12 slots spends most of its time in a pause. Up to 8 overdue relays are also still hedged.

**A failed rehearsal.** With a task for each of the 860 names, 7 cores for the workers and the last row's pauses, the old version
made 135,000 retries and had not finished 124 queries after 4.5 minutes. That was not the same failure: the workers could create no
more threads, on a machine that allows 32,768, and at least two of them aborted. The run was not repeated with the fix.

## Reproducing the collapse

That experiment lacked the feedback. Names of one process shared a channel, so a hedge never needed a connection, and a pause
delays a process without making its threads compete. `python -m bench.experiments.overload` now has TLS, HAProxy and a channel for
each name, on 20 or 32 worker processes. The coordinator shares its core with 15 busy processes, which leaves it a sixteenth.

It runs 6, 186 and again 6 sessions for 60 s each, and checks every answer. 186 is more than the queue's 30 s can hold, so
`OVERLOADED` is the correct outcome for some. With 6 sessions, every version finished 96 to 257 queries in the first phase. The
machine's load average was 70 to 450. The table has the second phase, one value per run; rows with the same mark alternated.
All versions predate the [health port](failover.md#a-paused-coordinator); the one in bold is `23a9345`'s admission code.

| Workers | Version | Finished in 60 s | Task retries | Failures other than `OVERLOADED` | Finished in the third phase |
|---|---|---|---|---|---|
| 860 | Without the first changes (a) | 3, 0, 0 | 7,147, 3,468, 4,454 | 372, 372, 367 | 0, 18, 39 |
| 860 | First changes | 94 | 3 | 0 | 114 |
| 860 | Throughput limit, at least 12 | 114 | 4 | 0 | 130 |
| 860 | **Throughput limit, at least 4 per core** (a) | 157, 152, 119 | 0, 0, 1 | 0, 0, 0 | 230, 142, 189 |
| 40 | First changes, of which only HAProxy's applies (b) | 38, 0, 16 | 10,393, 16,373, 26,072 | 237, 163, 278 | 175, 64, 157 |
| 40 | Delay limit alone | 15 | 1,370 | 0 | 98 |
| 40 | Throughput limit, at least 12 | 125, 126 | 95, 107 | 0, 0 | 198, 162 |
| 40 | **Throughput limit, at least 4 per core** (b) | 174, 185, 174 | 5, 6, 20 | 0, 0, 0 | 185, 251, 214 |

The first row has the symptoms of the 1,000 machines: mostly `RELAY_STALLED`, 260 to 450 new connections, closed sessions, and
slow or no recovery when the load ends. The fifth was a surprise: **a cluster without relays collapsed too.** Its queries took
several more minutes to drain. Two earlier runs of it finished 4 queries each.

With a thirty-second of a core, 860 workers and 120 s, the first changes failed as well. Queries then took over 10 s, stopped
counting as recent, and accumulated. One run each:

| Version | Finished | Task retries | Failures other than `OVERLOADED` |
|---|---|---|---|
| First changes | 8 | 516 | 490 |
| Delay limit alone | 56 | 44 | 106 |
| Throughput limit, at least 12 | 13 | 183 | 558 |
| **Throughput limit, at least 4 per core**, with 20 worker processes instead of 32 | 60 | 21 | 0 |

## A limit that follows throughput

Constants per core cannot know that a core is shared, or that a query costs more than expected. Two measured signals were tried.

**The delay of a gRPC timer.** The number of running queries could grow while a timer's callback was under 200 ms late. We expected
the delay to follow the queue, but it was mostly noise: samples of 12 to 100 ms still occurred with 74 queries running, shortly before
one of 9.6 s. The limit crept up between spikes.

**Completions.** By Little's law, running as many queries as ended in the last 2 s keeps their run time near 2 s, whatever the
bottleneck. Alone, that would refuse a burst of long queries on an idle cluster. So it applies only while the delay is above 50 ms,
and such a strict threshold is now affordable, because a false alarm leaves a fast coordinator a high limit.

The costs are a timer 20 times a second, and that a burst starts at 4 queries per core every 50 ms. A query that fails quickly also
counts as ended. The limit on recent queries stays, because it also bounds the calls on workers, which the delay does not show.

## Not solved

Hedges of stalled tasks have no rate limit. A coordinator that becomes much slower while hundreds of queries are already running can
therefore start the same feedback; we did not test that order of events.
