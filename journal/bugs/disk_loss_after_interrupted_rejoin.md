# disk_loss_after_interrupted_rejoin

**Found by.** An independent tester (a model) of the core under faults.

**Symptom.** If a catalog member crashes while it rejoins and another member then loses its disk, the catalog does not
resume without `catalog restore`.

**Cause.** A restarting member removes its voter, so the quorum needs both others until its promotion. A member with an
empty disk never started without a quorum.

**Fix.** An empty disk counts as the least advanced log. Such a member starts only beside the most advanced log, takes its
previous id from that member's list, votes for it and receives its log. etcd exits unless `--initial-cluster` matches
that list, so the supervisor tries it with and without the third member in turn.

**Rejected.** `--force-new-cluster` on the most advanced log can split the catalog if another member starts at that
moment. Adding the new member before removing the old one needs two etcd processes on one host.

**Cost.** The catalog resumes after 6 s or more. With two lost disks it now resumes from the third log, which
coordinators compare with the object store as after any start without a quorum.

**Tests.** `tests/catalog/test_disk_loss_after_interrupted_rejoin.py`, `StartPolicyTest`.
