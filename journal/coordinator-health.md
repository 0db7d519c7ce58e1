# When a coordinator gives up its clients

**Problem.** Three detectors, each with its own call, compared a coordinator with a peer. The one for starvation could not tell a
coordinator's own load from its host's. Busy coordinators [closed their ports in turn](bugs/busy_coordinators_close_in_turn.md), and the hour-long
suspension that stopped this [missed a second starvation](bugs/starved_coordinator_keeps_clients.md). During a load on 36 hosts, 11 coordinators closed
their client port, two of them for over 80 s. A pause of 0.2 s under 100 sessions opened 573 connections.

## One rule

`HealthMonitor` runs three checks by one rule: a fault exists while this node fails a check that a peer passes. The thresholds of the catalog
and network checks are unchanged.

| Question | Choice | Alternative |
|---|---|---|
| Own load | The share is the larger of a busy thread's share of a core and the process's share of its cores. Own load lowers the first only by raising the second. | The process's CPU time alone fails, because stopping and waking its threads cost 0.7 to 1.6 cores in a test with pauses. |
| An idle peer on an equally contended host | The peer measures its share on request, and must get three times as much. | Its wake-up delay alone is always short. |
| Clients without a load balancer | A trailer asks them to use their next endpoint. | Closing the port fails those that have no other, and waits for every running handler. Unanswered probes move no client whose connection carries data. |

## Connections in a pause

A session probed three new connections after 100 ms of silence, and again after 200. It now waits for a random 300 to 500 ms. A failover from a
paused coordinator takes that much longer, and a longer pause still opens three connections per session and round. A shared budget was not
built: sessions are normally separate processes, and within one process it would delay a real failover by seconds.

With `python -m bench.fixed_cost --pause` and 100 sessions on an idle machine, three alternating runs opened 113, 93 and 143 connections before, and none after.

## Not unified

`FailureDetector` still judges single calls, in clients and inside Garage, and the scheduler still probes workers, because its core has no threads.
