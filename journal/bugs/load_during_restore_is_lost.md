# A load during a restore was acknowledged without its rows

**Found by.** An independent tester, a model, who tested the operator's tools.

**Symptom.** A commit that had stalled before its head swap resumed during `backup restore`. Its repetition was
acknowledged, but the restored table lacked its rows.

**Cause.** The commit had checked for fences before the restore wrote them. It swapped the head and stored its record
among the backup's, from which the catalog was rebuilt.

**Fix.** After the fences, the restore deregisters every writer, and then checks again that the database is empty. An
earlier writer's swap now fails, and a later writer sees the fence before it swaps.

**Rejected.** Rebuilding the catalog from the backup's records alone. The foreign record would stay in the bucket for
the next `catalog restore`.

**Cost.** None.

**Tests.** `tests/backup/test_load_during_restore_is_not_lost.py`.
