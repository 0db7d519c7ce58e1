# One missing manifest stopped the scrub of every table

**Found by.** An independent tester, a model, who tested the operator's tools.

**Symptom.** With one table's manifest lost, the scrub did not report a lost segment of another table.

**Cause.** A pass began by listing all tables' trees, which failed at the first damaged node.

**Fix.** The scrub lists with `ListReachableObjects`, which skips the subtree of a missing or corrupt node. The node's
manifest is then verified and reported like any object.

**Cost.** Segments below a damaged node are not verified until it is repaired.

**Tests.** `tests/storage/test_scrub_continues_after_damaged_manifest.py`, `ScrubberTest`.
