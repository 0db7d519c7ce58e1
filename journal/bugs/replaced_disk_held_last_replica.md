# Replacing a disk destroyed the last replica

**Found by** an independent tester of the leads on lost data, a model.

**Symptom.** Host C missed a load, and host A returned on an older disk while B was down. After B's return every
`cluster status` succeeded although only B had the block, and replacing B's disk lost the batch.

**Cause.** A host with data counted as caught up for good after it had copied from the peers that were running.

**Fix.** The host records the peers that it has copied from, and `cluster status` exits with 75 until that is all of
them. The status command and `deploy up` both continue the catch-up. A returning host also waits until its peers have
checked the blocks that it told them about. With three hosts, the status compares the table sizes of all hosts, and
`deploy up` repairs a running host that is behind.

**Rejected.** Failing `deploy up` while a peer is down, which would prevent a restart during another host's outage.

**Cost.** `cluster status` can take 10 s longer and starts repairs. Above three hosts, a host that missed writes without
a restart is still left to Garage's periodic repair; those writes have two other replicas.

**Test.** `tests/object_store/test_replaced_disk_loses_no_replica.py`.

The test once failed with `ProcessLookupError`: it sent SIGCONT to the recorded ids of a stopped host, one of which
had been reused. It now resumes only a paused host.
