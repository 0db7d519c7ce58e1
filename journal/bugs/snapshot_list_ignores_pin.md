# splitplan_snapshots listed commits after the pinned snapshot

**Found by** an independent tester of the clients, a model.

**Symptom.** In a `BEGIN` block, or beside a table in one statement, the list included a batch that the table lacked.

**Cause.** The function ignored the transaction's pin.

**Fix.** It takes or shares that pin and omits later snapshots. A download in the same statement shares it too.

**Cost.** Two more round trips for the pin.

**Tests.** `tests/snapshots/test_snapshot_list_uses_pin.py`.
