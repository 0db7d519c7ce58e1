# suggest --apply exceeded its budget

**Found by.** An independent tester (a model) of storage and views.

**Symptom.** A filtered view whose rows were all in the latest batch was estimated as empty, and exceeded the budget.

**Cause.** The sample had about a million rows, which can be one segment.

**Fix.** Each selected view is built again for the whole table, or for 512 evenly spaced segments of a larger one. The
selection is repeated until it holds only views that were measured so.

**Rejected.** Dropping a view that turns out too large: `suggest` never drops one, and a new aggregate view shrinks once
its parts are merged.

**Cost.** `suggest` builds each view that it selects once more, and `gc` deletes those objects. The size of a view of a
larger table is still an estimate.

**Test.** `tests/views/test_suggest_stays_within_budget.py`
