# Old catalog disks offered collected snapshots

**Found by.** An independent tester, a model, who tested the operator's tools.

**Symptom.** On disks that predated a collection but no commit, the catalog listed collected snapshots. A rollback to
one was acknowledged and made the table unreadable.

**Cause.** After a restart of the catalog, coordinators compared only its head with the object store.

**Fix.** They now also read `horizons/`, and raise the catalog's horizon to it regardless of pins, whose objects are
already gone. That covers rollbacks, time travel, the snapshot list and collection.

**Cost.** One more listing and catalog read after each catalog election or reconnection.

**Tests.** `tests/corrections/test_rollback_checks_current_horizon.py`.
