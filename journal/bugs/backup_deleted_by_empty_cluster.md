# An empty cluster's collection deleted backups

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** Backups in the bucket of a cluster without a commit lost all their segments and manifests within 60 s.

**Cause.** `backup create` recognized a database only by its commit records, and collection never asked whose bucket it
was in.

**Fix.** `backup create` stores `backups/location` before its first object. Each check of an empty database's head,
which precedes every deletion and every first commit, refuses a bucket with anything under `backups/`. So does `backup
restore` for its target. See also [the database id](wrong_bucket_stops_other_cluster.md).

**Rejected.** Claiming the bucket when a cluster starts. A cluster that never committed would then bind its bucket for
good, and nothing could restore its catalog.

**Cost.** A standby whose own bucket receives a backup refuses all calls until it has another bucket. An empty database
lists `backups/` every 2 s.

**Test.** `tests/backup/test_empty_cluster_keeps_backup.py`, and
`EmptyDatabaseKeepsObjectsOfUnfinishedBackup`.
