# load_memory_limit

**Found by.** An independent tester (a model) of the known leads on hangs.

**Symptom.** `load` of wide rows takes several times its `--memory-limit`.

**Cause.** Row groups of 128 MiB are encoded outside the limit. Also, DuckDB's buffer for a streamed result counts 16
bytes for a string of any length, so hundreds of thousands of wide rows waited for the encoder.

**Fix.** A row group has at most a sixth of a thread's share of the limit, and the buffer shrinks by the share of text
in the first 256 rows. With 512 MiB, sorting 1.5 GB of rows of 3 KB peaked at 592 MiB.

If the first rows were much narrower than the rest, the buffer stayed large: 1.8 GiB in the same setting. So
`RowWidthMonitor` measures every chunk before the sort. Once chunks of over twice the assumed width have exceeded it by
one row group per thread, the load starts again with a buffer for the widest chunk.

**Rejected attempts.** DuckDB fixes the buffer's size when the query starts, and uses no custom collector for a streamed
result. A small buffer for every load would let only one thread parse.

**Cost.** Each load reads its first rows once more. With less than 768 MiB per thread, row groups are smaller. Wide rows
are produced by fewer threads at a time. A load that starts again repeats its reading, and leaves the segments that it
had stored to the garbage collector.

**Test.** `tests/loading/test_load_memory_limit.py`
