# An upgraded object store host waited for metrics that its peers lack

**Found by** an independent tester of disks, catalog and upgrades, a model.

**Symptom.** In an upgrade from ad3ebeb, `deploy up` exited with 75 on the first two of three object store hosts.

**Cause.** The catch-up needed the metrics of every connected peer, and ad3ebeb gives Garage no metrics listener.

**Fix.** For a peer without metrics, `GarageRepair` reads the table sizes from `GetNodeStatistics` and runs the usual
table and block passes. That is enough for `deploy up` on a host that kept its disk. It does not show the peer's failed
calls, so the peer stays unverified: the catch-up marker remains, `cluster status` fails, an empty disk is not ready, and
the pass repeats once the peer serves metrics.

**Cost.** After such an upgrade, `cluster status` can exit with 75 until another `deploy up` has verified the catch-up.

**Test.** `tests/upgrade/test_upgrade_beside_old_store_hosts.py`.
