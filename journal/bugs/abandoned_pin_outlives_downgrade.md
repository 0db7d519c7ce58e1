# An abandoned pin lasted 30 days after a downgrade

**Found by.** A model, by reading.

**Symptom.** After an upgrade without a commit, a killed coordinator and a return to 0.1.0, that coordinator's pin would have held
the horizon for 30 days. No data or answer is affected.

**Cause.** A pin's etcd lease [lasts 30 days](paused_catalog_leader_revokes_pins.md), and 0.1.0 does not count pin timers down.

**Fix.** The lease lasts an hour while the head's format is below 3, which is as long as a downgrade is possible. That is far
below the default retention. The lease TTL itself would bring the earlier bug back for those databases.

**Cost.** Pins from before the first commit of format 3 survive a pause of the catalog's leader for only 45 minutes to an hour.

**Test.** `tests/upgrade/test_abandoned_pin_expires_after_downgrade.py` reads the lease's TTL; it does not wait for the hour.
