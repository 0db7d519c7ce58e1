# busy_coordinators_close_in_turn

**Found by.** An independent tester (a model), in a run of 40 workers with 150 queries in flight on shared cores.

**Symptom.** Two busy coordinators closed their client ports in turn, every 3 to 15 s. Each closure restarted every query, and long ones
failed after eight attempts.

**Cause.** The starvation monitor's thread also competes with the coordinator's own threads, so the one that has the clients looks
starved beside its idle peer.

**Fix.** A coordinator whose starvation has ended does not divert its clients again for an hour.

Exempting a process that uses less than a quarter of a core was rejected without a run: coordinators with less than that would loop again.

**Cost.** A host that is starved again within that hour keeps its clients, whose queries are then slow.

**Test.** `tests/bugs/crashes/test_busy_coordinators_close_in_turn.py`. The tester's control with one coordinator is omitted for its 80 s.
