# busy_coordinators_close_in_turn

**Found by.** An independent tester (a model), in a run of 40 workers with 150 queries in flight on shared cores.

**Symptom.** Two busy coordinators closed their client ports in turn, every 3 to 15 s. Each closure restarted every query, and long ones
failed after eight attempts.

**Cause.** The starvation monitor's thread also competes with the coordinator's own threads, so the one that has the clients looks
starved beside its idle peer.

**First fix.** A coordinator whose starvation has ended does not divert its clients again for an hour, unless it has been starved for 2 s
and has used under a fifth of a core. The first version had no such exception, which [was a regression](starved_coordinator_keeps_clients.md).

**Its cost.** A host that is starved again within that hour, and still gives its coordinator a fifth of a core, keeps its clients. Their
queries are then slow. Coordinators whose CPU quota is below that could still loop; that was not run.

**Fix.** [Own load no longer counts as starvation](../coordinator-health.md), and starvation closes no client port.

**Test.** `tests/failover/test_busy_coordinators_keep_serving.py`. The tester's control with one coordinator is omitted for its 80 s.
