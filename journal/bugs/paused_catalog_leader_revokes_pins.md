# paused_catalog_leader_revokes_pins

**Found by.** An independent tester (a model) of the core under faults.

**Symptom.** After the catalog's leader was paused for longer than the lease TTL, open `BEGIN` blocks failed with
`SNAPSHOT_EXPIRED` although they had renewed their pins.

**Cause.** A resumed leader of etcd 3.4.16 finds all leases expired and proposes their revocation, which the new leader
applies.

**Fix.** A pin's lease lasts 30 days, and the coordinators count its TTL down in a key; see `src/catalog/pin_timers.hpp`.

**Rejected.** Re-creating a lost pin would leave a window for garbage collection. conda-forge has no later etcd. Writers
keep etcd's timers, because an abandoned command must expire even if no coordinator runs; such a pause can still fail
a write with `LEASE_EXPIRED`, which commits nothing.

**Cost.** A renewal, and so each statement of a `BEGIN` block, is a catalog write. Each coordinator reads all timers once
a second. A pin ends up to 2 s later, and does not age while no coordinator runs. During an upgrade, a renewal through an
earlier coordinator does not reset the timer.

**Test.** `tests/snapshots/test_pins_survive_paused_catalog_leader.py`
