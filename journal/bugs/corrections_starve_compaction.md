# corrections_starve_compaction

**Found by.** An independent tester (a model) of the known leads on hangs.

**Symptom.** With one deleted row every few seconds, a table was never compacted, not even in partitions without
corrections.

**Cause.** A deletion discarded the output of its key range, so a merge that was slower than the corrections conflicted
at every attempt, and its batch was dropped after nine.

**Fix.** The outputs are kept. A worker replays the merge's order on the key columns alone and returns the output
positions of the newly deleted rows, which become deletion vectors of the outputs. After a second conflict, a key in the
catalog makes the table's corrections wait for the commit. Since another merge's output can now hold rows that were
deleted earlier, `compact` ignores deleted rows only in its own outputs.

**Rejected or failed.** The barrier alone would have blocked corrections for a whole repeated merge. Recording each
output row's origin during the merge needs memory in proportion to the rows.

**Cost.** A correction can wait up to 60 s; usually it waits for one pass over the key columns. Corrections that rewrite
input segments still repeat their ranges, and can defeat a merge whose repetition takes over 60 s.

**Test.** `tests/storage/test_compaction_runs_beside_corrections.py`, `tests/storage/test_sorted_runs.py`
