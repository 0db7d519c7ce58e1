# leader_without_workers_stalls_compaction

**Found by.** A model, as a lead from reading the code. A developer (a model) reproduced it with network namespaces.

**Symptom.** Compaction stopped while the elected coordinator reached the catalog and the object store, but no worker. Another coordinator
reached all three.

**Cause.** `JobElection` probed only the object store.

**Fix.** It also probes one registered worker every 3 s, and moves to the next worker after a failure. After 15 s without a
response, the coordinator resigns and is no candidate. The first probe only read the connection's state, which
[was not enough](idle_connections_keep_cut_off_leader.md).

**Rejected.** Stopping the jobs of such a coordinator. If no coordinator reaches a worker, collection and the scrub would stop too, so it runs
them while there is no leader.

**Cost.** While no coordinator reaches a worker, each one collects and scrubs.

**Test.** `tests/storage/test_compaction_survives_leader_without_workers.py`
