# stalled_duplicate_applies_twice

**Found by.** An independent tester (a model), by reading the code. A unit test on a real catalog confirmed it; it was not run on a cluster.

**Symptom.** A load stalls after its check for an expired batch. A duplicate of it commits, and `gc --batch-id-retention 0` expires that batch id. The
stalled load then commits the rows again.

**Cause.** Each attempt of a commit read the batch id again, but only `FindCommit` looked for the fingerprint that replaces an expired id.

**Fix.** `PrepareLayer` looks for the fingerprint in each attempt, after the batch id was found absent. A later duplicate makes the swap fail.

**Cost.** One more request per attempt, or two if the batch also has a digest of format 1, beside the write of the manifest.

**Test.** `CommitterTest.StalledDuplicateIsRefusedAfterItsBatchIdExpires` in `tests/unit/storage/committer_test.cpp`
