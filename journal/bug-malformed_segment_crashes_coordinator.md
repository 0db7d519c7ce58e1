# malformed_segment_crashes_coordinator

**Found by.** An independent tester (a model) of recent fixes, with random mutations of a segment.

**Symptom.** A writer that called `PutSegment` and `Commit` with a Parquet file whose delta header has `block_size=0`
crashed the coordinator. `splitplan load` of that file ends with SIGSEGV, and commits nothing.

**Cause.** DuckDB's `DbpDecoder` accepts that block size, and its `Finalize` then writes past an empty buffer. Since the fix
of commit_accepts_false_segments, the coordinator decodes each new segment.

**Fix.** Partial. Before it decodes a segment, the coordinator reads the page headers, and refuses any encoding but the
plain and dictionary encodings that `load` writes.

**Cost.** A program that writes its own segments cannot use the delta, RLE or byte stream split encodings for values. A
commit reads each page header twice.

**Open.** `load` must accept delta encodings, so it still crashes on such a file. A check would have to decompress each
such page first. The coordinator still runs DuckDB's other decoders in its own process.

**Test.** `tests/bugs/crashes/test_malformed_segment_crashes_coordinator.py`
