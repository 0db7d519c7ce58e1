# cut_off_leader_stalls_maintenance

**Found by.** An independent tester (a model) of the core.

**Symptom.** Compaction stopped for all tables while the elected coordinator reached the catalog but not the object
store.

**Cause.** Its lease was renewed whatever happened to its jobs.

**Fix.** `JobElection` verifies the head every 3 s. After 15 s without success, the coordinator resigns from maintenance
and view updates, and is no candidate until it succeeds. `leader_without_workers_stalls_compaction.md` covers a leader that reaches
the store but no worker.

**Cost.** Two head reads per coordinator every 3 s. Background jobs pause on a coordinator whose head reads take over 15
s.

**Test.** `tests/storage/test_maintenance_survives_cut_off_leader.py`
