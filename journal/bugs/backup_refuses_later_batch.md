# A restored backup refused a batch that followed its snapshot

**Found by.** A model, by reading `storage/backup.cpp`. Reproduced with a paused backup and a paused collection.

**Symptom.** After `backup restore`, a load failed with `BATCH_ID_REUSED` and "already committed", although the backup
did not have its rows.

**Cause.** A backup copies every fingerprint under `expired_batches/`. If its pin expired after the copy, a collection
could store the fingerprints of later commits while the catalog still listed the backup's snapshot. A backup with a live
pin is not affected: only batches below the horizon get fingerprints, and the pin holds the horizon.

**Fix.** After it lists the fingerprints, the backup checks that the horizon has not passed its snapshot.

**Cost.** A backup whose pin expired, and whose snapshot was then collected, fails with the retryable `SNAPSHOT_EXPIRED`
even if it had copied every object. The repetition reuses those copies.

**Test.** `tests/backup/test_restored_backup_accepts_later_batch.py`
