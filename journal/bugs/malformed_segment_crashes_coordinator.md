# malformed_segment_crashes_coordinator

**Found by.** An independent tester (a model) of recent fixes, with random mutations of a segment.

**Symptom.** A writer that called `PutSegment` and `Commit` with a Parquet file whose delta header has `block_size=0`
crashed the coordinator. `splitplan load` of that file ends with SIGSEGV, and commits nothing.

**Cause.** DuckDB's `DbpDecoder` accepts that block size, and its `Finalize` then writes past an empty buffer. Since the fix
of commit_accepts_false_segments, the coordinator decodes each new segment.

**Fix.** Before it decodes a segment, the coordinator reads the page headers, and refuses any encoding but the
plain and dictionary encodings that `load` writes.

`load` must accept those encodings, so `parquet_decoder_hooks.cpp` checks a page after DuckDB has decompressed it. Besides
the delta header, it refuses three defects that were found by reading the decoders: dictionary indexes of over 32 bits,
a version 2 page that is larger than its buffer, and a column chunk that starts within a list. `load` adds the file's
name to each error of the scan.

6,000 seeded mutations of 23 small files of each encoding gave no crash or timeout. Random mutations are a weak test
here: 2,000 of them gave none before the fix either. Invalid UTF-8 in a `DELTA_BYTE_ARRAY` page is refused without the
file's name.

**Cost.** A program that writes its own segments cannot use the delta, RLE or byte stream split encodings for values. A
commit reads each page header twice. A delta block of over 2^24 values is refused.

**Test.** `tests/containment/test_coordinator_survives_malformed_segment.py`
