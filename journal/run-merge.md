# Merging runs on a worker

Every row is rewritten about four times, by workers that can have one core and 680 MB for operators. DuckDB writes a column chunk as one page,
so an open Parquet reader holds a decompressed row group. Ten to thirty open inputs do not fit. A cursor therefore decodes one row group at a time
into a buffer that spills, and a tournament tree merges the cursors. An unsorted row group is sorted while it is buffered and
counts as a run, so old segments and a changed cluster key need no second mechanism.

The Parquet codec is DuckDB's, so the floor is DuckDB copying the same rows to Parquet with the same options and no sort.

`merge_benchmark`, 10 runs of freight shipments, one thread, on a shared 32-core machine at a load average of about 100. CPU time in ns per row;
the three merges of the first column were run alternately.

| | 2.9 million rows | 10.5 million rows |
|---|---|---|
| `ORDER BY` in DuckDB, the former method, with the worker's shared heap | 1,196, 1,192, 1,113 | 1,487, 1,242, 1,335 |
| Merge, buffering in DuckDB's column collections | 1,505, 1,567, 1,490 | 1,454 |
| Merge, buffering in our batch format | 1,629, 1,586, 1,246 | 1,344, 1,474 |
| **That, with one copy per row and the shared heap** | 1,209, 963, 868 | 1,103, 997, 1,026 |
| Floor | 571, 698, 638 | 520, 595, 671 |

- Wrong guess: that the sort was the cost. Without the shared heap, `ORDER BY` took 1,543 ns and the first merge 1,454. The tournament tree is 1% of the profile.
- DuckDB compresses its spill files with zstd, which looked like the next cost. The batch format does not, but gained nothing measurable, because page faults took
  a quarter of the time either way. It stays because a cursor then holds 1 MiB however wide its rows are, where a column collection pins 2,048 rows. The fallback that
  merged wide rows unsorted is gone: a real worker sorted 72,000 rows of 13 KB.
- The last step scatters values straight into the output chunk, shares strings, and appends each chunk to the encoder's buffer at once. It was measured only together with `shared-heap.md`.
- Sorting unsorted inputs adds 3% to 15%.

The merge takes 1.5 to 1.7 times the floor. The floor omits decoding the finished file, which stays because the inputs are deleted afterwards, the distinct
sketches, the checksums and the buffering. A merge of 2,000 rows costs 53 ms, against 26 ms for the sort in an open session, because it starts its own DuckDB instances.

A real worker with a 3 GiB limit peaked at 1.27 GB of RSS while it sorted 10.5 million rows, including the mapped output file of 224 MB. The other worker, which only ran queries, took 0.30 GB.
