# A grant on a re-created name covered the dropped table

**Found by.** A model, by reading. Reproduced with `AT (VERSION => 1)`.

**Symptom.** A user who is granted a name after its table was dropped and created again reads the dropped table through
`AT`, until its snapshots expire.

**Cause.** A grant was only a name. It can precede its table, as a writer's does, so it cannot be a table id.

**Fix.** A token's record holds the first snapshot that each grant by name covers: the table's creation, the snapshot after the
name's last drop if a rollback followed that, or the next snapshot if no table has the name. Scans, descriptions, `files`,
rollbacks and `splitplan_snapshots()` check it. Later drops do not move it.

**Rejected.** Denying every earlier table of the name: it takes `AT` and `table rollback` from users who had the grant
before the drop. Storing the head at the time of the grant: every `AT` would have to compare two snapshots.

**Cost.** A token that is created after a drop needs the grant `*` to undo that drop. A new grant needs the head's manifest.
Grants that an earlier release made cover every snapshot, until they are removed and made again.

**Test.** `tests/security/test_grant_excludes_dropped_table.py`
