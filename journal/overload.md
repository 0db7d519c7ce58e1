# A coordinator that amplifies its own overload

**The fix below was not repeated on 1,000 machines.** One machine shows fewer false retries with it, but did not reproduce
the collapse, so nothing proves that the collapse is gone.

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

## Changes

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
of `inter` and `timeout connect`. The coordinators' section now has no `timeout check`.

## Measurements

`python -m bench.experiments.overload --data-directory DIR` registers 32 worker processes under 860 names, on 3 cores and without
TLS or HAProxy. One coordinator on a fourth core is paused for 300 ms after every 30 ms. Each session runs a sum over 64 small
segments, and checks the answer. A preloaded library reported one core to gRPC. Other jobs kept the machine's load average at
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

## Not solved

A worker that cannot create a thread can abort on an uncaught `std::system_error`. Hedges of stalled tasks have no rate limit, so
probe delays above 5 s can still start the same feedback.
