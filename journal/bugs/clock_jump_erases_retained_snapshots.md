# A clock jump expired retained snapshots

**Found by.** An independent tester, a model, who tested the core under faults.

**Symptom.** While a coordinator's clock was 30 days ahead, one collection moved the horizon to the head, so a dropped
table could not be restored.

**Cause.** The age of a snapshot or batch id was one reading of the wall clock minus its commit time.

**Fix.** Each coordinator records by its monotonic clock when it first saw each head, and only that timeline decides.
Collections and shutdowns store its ages in the catalog, and a coordinator loads them at its start. Each age is a lower
bound and a merge takes the maximum, so several coordinators count no time twice.

**Rejected or failed.** The first fix let a young coordinator expire a commit if its own clock and the object store's
agreed. On one machine they are the same clock. Leases of etcd as timers start again at each election.

**Cost.** Expiry can be 1% late. Time in which no coordinator runs does not count, nor that between the last collection
and a crash. Ages start at 0 after the upgrade and after `catalog restore`.

**Tests.** `tests/storage/test_clock_jump_keeps_retained_snapshots.py`, `HeadTimelineTest`.
