# backup_during_catalog_loss_omits_batch_ids

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** A backup during which the catalog's disks were lost exited with 0 and held no earlier batch ids. After a
restore from it, a repeated load added its rows again.

**Cause.** The history was scanned after the copy, with no check that it was still that of the pinned snapshot.

**Fix.** The scan must reach the snapshot's own record, and the head is verified after it.

**Cost.** Such a backup fails with a retryable error, as does one whose record was collected after its pin expired.

**Test.** `tests/backup/test_backup_during_catalog_loss_keeps_batch_ids.py`
