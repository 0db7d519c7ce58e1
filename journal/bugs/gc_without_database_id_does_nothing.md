# gc_without_database_id_does_nothing

**Found by.** An independent tester (a model) of the fix of [paused_commit_enters_replaced_bucket](paused_commit_enters_replaced_bucket.md).

**Symptom.** Within 2 s of a database's first commit, `gc` through another coordinator deleted nothing, and exited with 0.

**Cause.** A collection's catalog transactions compare the database id, which that coordinator learned only from its periodic verification.

**Fix.** A collection verifies the head first.

**Cost.** One more listing per collection.

**Test.** `tests/storage/test_gc_without_database_id.py`, which is a race, and the deterministic `NewDatabaseCollectionTest`
