# The client joined two local inputs many-to-many

**Found by** an independent tester of the known leads on hangs, a model.

**Symptom.** Two files that each joined a remote table on a key, and were compared with each other, were first joined to
each other: 2 billion rows from 100,000. No limit stopped it.

**Cause.** A file has no distinct counts, so DuckDB's join order took the compared column for a key. The size limit was
checked only after the whole input had been buffered.

**Fix.** `DeferLocalJoins` uses no estimate. If both inputs of a local inner join have their own key to remote rows, it
moves one input above the remote join, together with the comparison. While an input is produced, the client checks the
statement timeout, and stops at 16 times `splitplan_max_input_bytes` of buffered rows.

**Cost.** The columns of that comparison are uploaded, so `keys_only` can refuse an inequality, and a selective local
join no longer reduces the upload.

**Second fix.** Only the upload checked the timeout, so a join whose rows a local filter or aggregate consumed ran until it was interrupted. If the
session has a timeout when the statement is planned, a pass-through operator above each such join checks it. That costs one clock read per chunk.
Joins below a delim join, a CTE or a `LIMIT` get no check. A timer thread was rejected: it could outlive the executor to which it reports.

**Still open.** A many-to-many join of an input that has no key to remote rows still runs on the client: two inputs of 2,000 rows
upload 800,000. Deferring every such join would also defer a selective lookup, and upload the keys that it excludes. Telling them
apart needs the distinct counts of the inputs, which files do not have. The size limit, the timeout and an interrupt stopped such joins of
400,000 rows within about 1 s.

**Tests.** `tests/placement/test_local_many_to_many_join.py` and `tests/sql/joins/test_local_join_order.py`.
