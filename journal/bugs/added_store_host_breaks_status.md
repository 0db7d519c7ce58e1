# `cluster status` failed on the first hosts after a fourth was added

**Found by** an independent tester of disks, catalog and upgrades, a model.

**Symptom.** The three original object store hosts reported a host that "lacks objects" until they restarted with a new
bundle. A catch-up with an old bundle never ended.

**Cause.** `GarageRepair` took the set of hosts from the topology that Garage had started with. With three hosts there,
it compared the table sizes of different shards.

**Fix.** It adds the nodes of Garage's layout, with the addresses that Garage reports. A host with an old bundle thus
knows that the tables are sharded, and verifies its catch-up against the added hosts too.

**Rejected.** Taking only the number of hosts from the layout would call a catch-up complete without any evidence from
the added hosts.

**Cost.** One more administration call per check.

**Test.** `tests/deployment/test_status_after_added_store_host.py`.
