# Compaction could read a leaf from a collected manifest

**Found by.** A model, by reading `storage/table_layout.cpp`. Shown by a unit test only: a coordinator's metadata cache
has no setting, and is too large to fill in a test.

**Symptom.** `OBJECT_NOT_FOUND` for a manifest in every compaction of a table, until the leaf changes or the coordinator
restarts.

**Cause.** A `TableLayout` reused the previous layout's nodes by digest, with their manifest keys. An append and a
deletion of the appended segment store an identical leaf in a new manifest, and the collection deletes the old one.

**Fix.** A node is reused only if its manifest key is also the same.

**Cost.** One read for each such node.

**Test.** `LayoutReadsIdenticalLeafFromCurrentManifest` in `tests/unit/storage/segment_tree_test.cpp`.
