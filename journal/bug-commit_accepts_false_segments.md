# commit_accepts_false_segments

**Found by.** An independent tester (a model) of access and clients.

**Symptom.** A writer that calls the write service with a false segment description can break backups and drop other
users' query history.

**Cause.** A commit checked only that a description is consistent and that its object exists. The history's sampling did
not catch Thrift's exceptions, so a damaged footer dropped a whole batch of records.

**Fix.** A segment's key ends with a digest of its size and checksums, which the commit recomputes. Without a match, as
for a segment that an earlier release stored, it reads the object. The history catches every decoding error.

**Open.** A writer can still commit false statistics or an undecodable file, which gives wrong answers or errors on a
table that it may write.

**Rejected, without a trial.** Comparing the description with the Parquet footer proves nothing, because the writer
controls both. Decoding on a worker makes every load depend on a worker, and leaves the footer's statistics unchecked. Only
encoding each segment again on a worker would be complete.

**Cost.** None for a true description.

**Test.** `tests/bugs/security/test_commit_accepts_false_segments.py`
