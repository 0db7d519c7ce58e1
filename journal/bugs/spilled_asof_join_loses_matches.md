# spilled_asof_join_loses_matches

**Found by.** An independent tester (a model) of the answers and clients.

**Symptom.** An `ASOF` or range join that did not fit in a worker's memory matched no text key of 11 or 12 bytes.

**Cause.** These joins use DuckDB's older sort. In external mode, `Comparators::BreakBlobTie` adds a heap address to the
last 8 bytes of a string without checking whether it is inlined. A worker sets `force_external` after it runs out of
memory, and the sort also becomes external by itself on large string data.

**Fix.** The string keys of every join that DuckDB would sort get a suffix of 13 NUL bytes, which keeps their order and
equality, so none is inlined. Not setting `force_external` would have left the second way in.

**Cost.** Such a join copies its string keys, and breaks more ties by full comparison (not measured).

**Test.** `tests/execution/test_spilled_asof_join_keeps_matches.py`
