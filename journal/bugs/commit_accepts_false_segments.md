# commit_accepts_false_segments

**Found by.** An independent tester (a model) of access and clients.

**Symptom.** A writer that calls the write service with a false segment description can break backups and drop other
users' query history.

**Cause.** A commit checked only that a description is consistent and that its object exists. The history's sampling did
not catch Thrift's exceptions, so a damaged footer dropped a whole batch of records.

**Fix.** A segment's key ends with a digest of its size and checksums, which the commit recomputes. Without a match, as
for a segment that an earlier release stored, it reads the object. The history catches every decoding error.

**Second fix.** False statistics still gave wrong answers. The coordinator now decodes every new segment of a commit or merge
(`SegmentVerifier`). It replaces each stated bound and NULL count with the true one, and refuses a file that is undecodable,
has other row counts, or has Parquet statistics that exclude a value. Replacing instead of comparing cannot refuse a
correct load over a difference in how a bound is computed. The whole file is fetched first, so that the decoder can run
under an execution guard, whose limit is quadrupled until it suffices.

**Not checked.** Distinct sketches, partition values and run membership, which no query's answer uses. Six tables with false
runs and partition values answered correctly before and after `compact`. Of 150 randomly mutated files, 111 were refused, and the
other 39 were scanned and compacted.

**Rejected, without a trial.** Comparing the description with the Parquet footer proves nothing, because the writer
controls both. Decoding on a worker makes every load depend on a worker and wait behind merges. `PutSegment` has the file
at hand, but not the schema.

**Cost.** The coordinator reads each segment once more. A load of 20 million rows (234 MB) took 5.8 s of its CPU instead of 1.6 s,
and its peak memory was 456 MiB instead of 269. A load of one row took 53 ms instead of 34. These are single runs on a loaded
machine. The decoded pages of a row group must fit in half of the coordinator's machine's memory.

**Test.** `tests/security/test_commit_refuses_false_segments.py`
