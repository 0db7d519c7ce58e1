# A pin expired although the cluster was back in time

**Found by** an independent tester of the core under faults, a model.

**Symptom.** After an outage of 34 s, a `BEGIN` block failed with `SNAPSHOT_EXPIRED` at a TTL of 60 s.

**Cause.** After a renewal had used up its failover timeout, the client waited a further quarter of the TTL.

**Fix.** A renewal that reached no coordinator is repeated after 200 ms.

**Cost.** None.

**Tests.** `tests/snapshots/test_pin_is_renewed_after_outage.py`.
