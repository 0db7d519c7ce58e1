# block_directories_are_not_synced

**Found by.** A developer (a model), in [system-call traces](../power-loss.md).

**Symptom.** Garage acknowledged a block whose two new directories had no durable entry. A file system that persists only what is synced could
lose the block at a power failure. No such loss was run: the trace is the only evidence.

**Cause.** Garage syncs a block and the directory that holds it, but not the parents of the directories that it creates.

**Fix.** `garage_preload.so` syncs the parent after each `mkdir`, and fails the call if that fails. It also syncs the grandparent, because
another thread may have just created the parent.

**Rejected.** A mutex around `mkdir` and the sync would serialize the writes of a new store, where nearly every block has a new directory.

**Cost.** Two more syncs for each new directory; a store has at most 65,792. A Garage that the launcher does not run lacks the fix.

**Test.** `tests/object_store/test_block_directories_are_synced.py`
