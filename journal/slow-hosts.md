# Slow hosts, stalled catalog reads and restarts of many workers

**Problem.** After the [failure detector](failure-detector.md), a front host that was starved of CPU raised the short p99 14.5 times, and a
starved worker 3.7 times. Restarting all workers cost 20 s and failed queries. The causes were not known.

## The run

Three independent deployments ran side by side on separate machines, each with 10 hosts of 2 cores (worker and Garage), three front hosts of
4 cores, 260 million rows and 150 queries in flight without views. Each fault lasted 15 s and hit all three at once, 40 to 50 s after the
previous one. The coordinators logged every query's critical path. Each busy process had its own session: with Linux's autogroups, processes of one
session share one weight, and our first rehearsal starved nothing. The build was `3d604ad` with the first version of the starvation rule below.

Cells are the short p99 in seconds during the fault, and in parentheses that of the preceding 8 s. The p99 of the two minutes before the first fault
was 1.50, 0.88 and 0.72 s. Several 8 s baselines are far above that, so the manual's ratios use the two minutes.

| Fault | A | B | C |
|---|---|---|---|
| Worker host starved | 4.50 (1.93) | 1.54 (0.73) | 2.03 (0.77) |
| Front host starved | 2.61 (1.32) | 2.00 (0.75) | 1.90 (1.10) |
| Worker host paused | 1.56 (0.81) | 2.16 (3.99) | 2.50 (0.76) |
| Front host paused | 1.78 (1.47) | 2.53 (1.15) | 7.04 (1.20) |
| Worker host cut off | 1.23 (0.73) | 1.41 (0.67) | 1.08 (0.86) |
| Front host cut off | 1.41 (0.82) | 1.33 (0.74) | 6.99 (1.61) |
| Worker host loses power | 1.22 (1.08) | 1.07 (1.56) | 1.84 (1.40) |
| Front host loses power | 2.22 (2.00) | 2.32 (2.13) | 7.56 (0.86) |
| All workers restart | 13.3 (2.11) | 21.3 (0.94) | 25.8 (0.80) |
| Rolling restart, a host every 11 s | 4.70 | 1.80 | 2.38 |

The rolling restart did not wait for `deploy up`, which took 20 to 26 s on the three worker hosts whose logs we read. **The fixes below came
after this run, and have not been measured on separate machines.**

## A starved front host

It answers probes and its etcd sends heartbeats, so nothing replaces it. Only the host itself can tell that it waits for a core.

| Option | Outcome |
|---|---|
| Delay probe answers by the admission wait | Dropped: 7.2 and 10.9 times. It cannot move the catalog's leader, and a late answer only raises the client's timeout. |
| A higher priority for the front processes | Not built. It needs privileges, and does nothing against a hypervisor or a quota. |
| Close the ports and transfer the leadership if sleeping threads wake over 2 ms late, and 8 times later than a peer's | The run above: 1.9 to 2.6 s instead of up to 10.5 s. But three of nine coordinators closed repeatedly without a fault, which inflates A's baseline. |
| Also require that a busy thread gets under a quarter of a core | Chosen. |

Wake-up delay alone cannot separate the cases: its median was 2.3 to 2.8 ms in the slow periods of those three machines, and 3 to 6 ms under 8 busy
processes per core, because the kernel favors a thread that has slept. On one machine, such a thread woke about 10 ms late, but needed about 90 ms for
1 ms of work. The share is measured by spinning for 50 ms twice a second, and only while the delay is significant.

A diverted coordinator reopens its client port after 4 s and keeps its health port closed. A client with no other endpoint then gets slow answers
instead of errors. A starved load balancer keeps its clients.

## etcd drops a read

All three misses of C's front host were one stall of about 6 s on both remaining coordinators. The queries that reached a coordinator spent it in `pin`
(a mean of 2.0 to 4.2 s), and the rest before their call. After the pause and the power loss, both members logged `timed out waiting for read index
response` with `timeout=5.8s` as throughput returned. During the partition, the stall followed a transfer of the leadership by the first version of the rule above.

etcd 3.4.16 serves linearizable reads through one loop. Raft can drop its request around a change of leader, and all later reads then wait for that
request's timeout (etcd issue 9566). Failing over cannot help when every member is affected. Later releases repeat the request, but some have a stale read instead (20418).

After two timeouts, 750 ms, a coordinator now adds the deletion of an absent key to the read's failure branch. etcd then orders it through the log, which does not
use that loop. The test has a proxy that never answers plain reads; the race itself was not reproduced. Doing so at the first timeout would forward
the proposal to the dead leader in a normal election.

## Lost output was discovered one worker at a time

All 20 failed queries were q08 with `UNIT_LOST`, and had been running when all workers restarted. A consumer reports only the first worker whose units it cannot read. Each report
counted as a failure of the consumer, so ten workers cost a backoff of 12 s in total, and the ninth failed the query. A loss now counts against the
producing task, and the first report also discards the output of every worker that has left or refused a probe since.

That does not explain the short queries. Those that started in the first 3 s spent means of 5.3 s queueing, 2.4 s on reads and 5.2 s outside their last call, although the
workers were back after 2 to 4 s. Memory caches were empty, the first worker to return got every query, and a task's backoff had grown to seconds. We did not separate these causes.

## Ejection went to the wrong worker

In A, the starved worker was ejected twice. When the second ejection ended, an overloaded substitute was ejected first, the limit of one in ten protected the starved
worker, and mean queueing rose from 0.6 to 2.4 s. The simulator reproduces it (`--workers 10 --threads 2 --coordinators 3 --window-seconds 15 --windows 3`).
Cells are the range of the short p99 over six seeds in seconds, and the mean queries per second. The first four rows are from an earlier placement rule.

| Rule | `--fault starve` | With `--slow-host-share 0.1` too | Only slow hosts |
|---|---|---|---|
| Unchanged | 1.0 to 5.1, 184 | 1.2 to 5.7, 165 | 0.4 to 1.8, 220 |
| Double the duration of a repeated ejection | 1.0 to 5.1, 182 | 1.0 to 8.5, 149 | 0.4 to 2.1, 218 |
| Eject for 15 s | 0.9 to 1.2, 164 | 1.0 to 3.8, 147 | 0.4 to 2.0, 211 |
| Hedge every late task after 1 s | 1.0 to 1.5, 184 | 1.4 to 1.7, 158 | 0.8 to 1.4, 207 |
| Unchanged | 1.3 to 5.5, 180 | 2.0 to 4.8, 169 | 0.9 to 1.4, 220 |
| Any new ejection replaces an old one | 1.3 to 1.6, 191 | 1.5 to 2.4, 176 | 1.0 to 1.3, 219 |
| Only one with over 70% of late tasks does (chosen) | 1.3 to 1.6, 190 | 1.3 to 2.2, 175 | 1.0 to 1.3, 223 |

Hedging has the best tail but adds load without a bound, and costs 4 to 6% of the throughput beside slow hosts. Replacement tripled the retries of one seed, from 455 to 1,466.

## Not solved

C's paused worker (2.50 s) cost a mean of 1.0 s of queueing in the first 3 s, and then 0.15 s of reads on its substitutes. Its tasks were hedged within about a second,
but a saturated cluster then runs those hedges and recomputes the worker's shuffle output at once.
