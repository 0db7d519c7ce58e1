# leader_changes_keep_dead_pins

**Found by.** An independent tester (a model) of the core under faults.

**Symptom.** A dead client's pin stays for as long as the catalog's leader keeps changing.

**Cause.** Each new etcd leader restarts the timer of every lease.

**Fix.** The coordinators count a pin's remaining time down in a key, which survives elections and their own restarts.
See [the other bug with that fix](paused_catalog_leader_revokes_pins.md), which has the cost.

**Rejected.** etcd 3.4 stores lease checkpoints only every 5 minutes.

**Test.** `tests/snapshots/test_dead_pins_expire_despite_leader_changes.py`
