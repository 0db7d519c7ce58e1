# resumed_restore_erases_current_catalog

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** A `catalog restore` that was paused while a second one ran erases the restored catalog when it resumes. A
third restore recovers everything.

**Cause.** The restore's writes did not require that it still held its election.

**Fix.** Each of its catalog transactions compares the election key. It also checks the election between choosing its
epoch and writing the fence, so a late fence or commit record is never of a later epoch than its successor's.

**Cost.** A restore that is paused for over 10 s fails with `UNAVAILABLE`, and must be repeated.

**Tests.** `tests/backup/test_resumed_restore_keeps_current_catalog.py`,
`CatalogRestoreTest.RestoreThatLostItsElectionChangesNothing`.
