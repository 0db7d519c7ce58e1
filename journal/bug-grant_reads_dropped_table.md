# A grant on a re-created name covers the dropped table

**Found by.** A model, by reading. Reproduced with `AT (VERSION => 1)`.

**Symptom.** A user who is granted a name after its table was dropped and created again reads the dropped table through
`AT`, until its snapshots expire.

**Cause.** A grant is a name. It can precede its table, as a writer's does, and has neither a table id nor a time.

**Fix.** None. A fix needs the snapshot id at which each grant was made, in the token's record, and a check of it in
scans, descriptions and rollbacks. Denying every earlier table of the name was rejected without an implementation: it
takes `AT` and `table rollback` from users who had the grant before the drop.

**Test.** `tests/bugs/security/test_grant_reads_dropped_table.py`
