# One rule for a silent process

**Problem.** When a host with several roles was paused or cut off at peak, the short p99 rose from 0.6 s to between 7 and 35 s. Each
layer waited for its own timeout: 13 s in clients, 5 s for the object store, 1.5 s for catalog writes, and 5 minutes inside Garage.
The benchmark contributed to the 35 s: its session proxies forwarded only to the first load balancer.

## The rule

A short timeout cannot distinguish a dead peer from slow work, a slow link or an overload. `FailureDetector` compares instead. It
probes the peer of a call that is 100 ms old. If that probe is overdue, it probes the alternatives, and stops the call only if one of
them answers and the peer still does not. Intervals and timeouts are at least a quarter of the call's age, so an hour-long query sends
about 45 probes, which keeps P4. Clients, the writer, catalog calls, object store requests and Garage use this one class. Workers keep
their own probes, because the scheduler core has no threads.

| Option | Outcome |
|---|---|
| Hedge every slow call | Not built. It would run queries and uploads twice, most of all in an overload. |
| A Garage RPC timeout of 1 s | Not built. The same timeout applies to synced block writes, and a read can meet it three times in turn. It is 10 s, as a backstop. |
| Garage's read quorum of 1 | Rejected. A listing of commit records could be stale. |
| Close Garage's connection to the silent peer | Chosen. Garage asks a third replica only after an error, which a closed connection gives at once. The preloaded library runs the detector, and reconnects when the peer answers. |

etcd's election timeout fell from 1 s to 400 ms in the same change. These parts were not measured separately.

## On separate machines

Ten hosts of 3 cores ran a worker and Garage. Three front hosts of 4 cores ran a coordinator and a catalog member, two of them with a load
balancer. The catalog's leadership was moved to a front host before each of its faults. The freight traffic had 400 million rows, 400 sessions
and 150 queries in flight over a 30 ms round trip, beside the writer and the history recorder. Machine speeds can differ by a factor of 2.

Each cell is the p99 of the short queries in flight during a fault of 15 s, and its ratio to the p99 of the preceding 8 s. Faults were about 30 s
apart, so some baselines had not recovered (0.5 to 2.1 s, usually about 0.7), which flatters their ratios.

| Fault | Detector alone, one run | With ejection and spread restarts |
|---|---|---|
| Worker host paused | 1.23 s (1.9) | 1.04 (1.8), 1.10 (2.0), 1.00 (1.3) |
| Worker host cut off | 1.00 (1.5) | 1.33 (1.8), 1.05 (1.6), 1.47 (1.6) |
| Worker host loses power | 1.36 (3.1) | 0.84 (0.5), 1.29 (1.3), 0.95 (1.2) |
| Worker host with 8 busy processes per core | 13.9 (23) | 0.86 (1.3), 3.02 (**3.7**), 2.47 (1.2) |
| Front host paused | 1.60 (2.5) | 1.40 (2.0), 1.23 (2.4), 1.44 (2.2) |
| Front host cut off | 2.48 (3.9) | 1.71 (**3.2**), 1.90 (2.9), 1.77 (2.0) |
| Front host loses power | 3.71 (3.7) | 1.83 (1.4), 1.30 (1.5), 1.24 (1.9) |
| Front host with 8 busy processes per core | | 2.04 (2.9), 3.76 (**6.1**), 10.5 (**14.5**) |
| Rolling restart, a host every 13 s | | One run: at most 1.65 (2.0) for the 12 hosts with a record |

No query failed in either column, and the history checker found no violation. The freight writer's slowest commit during a fault took 2.8 s, or 8.1 s with a
starved front host; the recorder's slowest write in the second column took 15.8 s. **The freight answers of these runs were not checked**: the machines were released
before the records were copied. On one machine, `fault.peak --whole-hosts` with the detector alone had 26,589 answers, all of which passed the checks, and no error.

## What the first run showed

**A starved worker answers probes and finishes a few tasks**, so neither hedging rule held it. A worker whose recent tasks are mostly late is now ejected for 5 s.
With 10 simulated workers and one ten times slower, the short p99 of three seeds fell from 2.0 to 2.9 s to between 0.7 and 1.0 s (with 8 s of ejection); it is 0.35 to 0.4 s without a fault.
A faster verdict reached 3.5 s, and allowing two ejections in ten 4.8 s, probably because the substitutes are late with cold caches and are ejected in turn.
The cost: with hosts that are only three times slower, ejection raised the simulated p99 from 0.6 to 0.8 s to between 0.6 and 1.2 s, and lowered throughput by about 15%.

**A lost coordinator's long queries all restart with the priority of new ones.** Every short query then took 3 s. A client now delays the restart by a random
part of the lost call's age. Carrying the attained service over would be exact, but the client does not know it.

## Not solved

[A later run](slow-hosts.md) examines the first two.

- **A starved coordinator answers probes in time**, and some of its queries wait until the starvation ends. We guessed that they wait for admission, and delayed
  probe answers by that wait. The ratios were then 7.2 and 10.9, so the change was dropped. The cause is not known.
- **Restarting all workers with warm disks** still costs about 20 s of throughput, although they serve again after 2 to 4 s. Ten q08 failed with the retryable `UNIT_LOST`.
- On saturated hosts, Garage nodes closed 35 connections in 7 minutes in which two of their hosts failed, so about half of the verdicts were wrong.
- With 64 busy Garage nodes, the monitor closed connections continually. It now [backs off](object-store-start.md).
