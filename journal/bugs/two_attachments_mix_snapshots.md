# Two attachments of one database read different snapshots

**Found by** an independent tester of the known leads on SQL, a model.

**Symptom.** With one cluster attached under two names, a statement or a `BEGIN` block saw two versions of a table.

**Cause.** Each attachment took its own pin of the head.

**Fix.** When a further attachment pins a later head, the client asks the earlier one whether it has that snapshot, by
id and manifest digest. If so, both are one database, and the later one pins the earlier snapshot instead. This holds
for different endpoints and users. A restored copy has no later commit in common with its source, so it keeps its own
head.

**Cost.** Up to three more round trips, only if a second attachment has a higher snapshot id than the first.

**Tests.** `tests/snapshots/test_two_attachments_read_one_snapshot.py` and
`tests/snapshots/test_statement_snapshots.py`.
