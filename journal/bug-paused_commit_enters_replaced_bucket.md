# paused_commit_enters_replaced_bucket

**Found by.** A developer (a model), in the audit for `bug-restore_keeps_old_snapshot_ages.md`.

**Symptom.** A coordinator is paused between the swap of the head and the write of the commit record, and the bucket is replaced by an empty
one. When it resumes, it writes the record to the new bucket. By the code, `backup restore` then refuses that bucket, and if the restore came
first, the record can pass for a commit of the restored database. A collection that is paused after its last check can likewise
write its horizon or delete objects. Only the write of the record was run.

**Cause.** Object keys do not contain the database id, and a check of the id cannot be atomic with a write.

**Open.** A check before each write would add a round trip to every commit and leave the pause after it. A complete fix puts the id in
every key, which is a new storage format. New credentials or a new bucket name for the replacement avoid the problem.

**Test.** `tests/bugs/promises/test_paused_commit_enters_replaced_bucket.py` (expected to fail)
