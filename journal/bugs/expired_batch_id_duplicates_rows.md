# A load repeated after its id had expired added its rows again

**Found by.** An independent tester, a model, who followed the known leads on lost data.

**Symptom.** After `gc --batch-id-retention`, repeating a load doubled its rows.

**Cause.** An expired id left no trace.

**Fix.** Before a collection expires an id, it stores an empty object named by a hash of the id, table and content
digest. A commit that finds this object fails with `BATCH_ID_REUSED`. Other content can still reuse the id. A backup's
record lists the hashes. Ids that an earlier release expired have no such object.

**Cost.** One empty object for ever, and 34 bytes in each backup's record, per expired load or table command. Each such
commit makes one more `HeadObject` request, and a correction two.

**Tests.** `tests/commits/test_expired_batch_id_adds_no_rows.py`, `tests/commits/test_repeated_commands.py`.
