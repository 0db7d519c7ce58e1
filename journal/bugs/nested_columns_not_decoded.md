# Nested columns of a new segment were not decoded before the commit

**Found by.** A model, by reading `ingest/segment_writer.cpp`. No unreadable segment has been observed.

**Cause.** A segment is read back to compute the range of each column. Nested columns have no range and were left out, so
compaction could have replaced its inputs with a segment whose nested column does not decode.

**Fix.** The query that reads a segment back also counts the values of each nested column.

**Cost.** One more decoding of nested columns in loads and compactions.

**Tests.** None fails without the fix, because no input is known that makes the writer produce such a column.
`EveryTypeRoundTripsOrIsRefused` in `tests/unit/ingest/segment_writer_test.cpp` runs the query.
