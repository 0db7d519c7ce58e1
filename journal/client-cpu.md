# Client CPU time per query

**Problem.** The freight traffic cost the client 75 ms of CPU per query. Measured alone in Python with two DuckDB threads,
a short query took 8 to 12 ms with a cached plan file and 47 to 60 ms with a new one, or with a column not yet cached.
q08 took 940 ms, or 28 ms of the mean; [large-local-inputs.md](large-local-inputs.md) covers it.

## A new file

Sniffing took 29 ms, more than parsing. DuckDB runs 72 dialects over 2,048 lines, and the nine that are equivalent on an
unquoted file over 18,432 more.

- **A smaller sample** changes the detected types. Rejected.
- **The dialect of the last file with the same header** is wrong if the new file has quotes. Rejected.
- **Pass the dialect when only one can result (chosen).** One pass over the sample, under 1 ms, checks that each line has
  the same count of one delimiter and no other character that a dialect interprets. DuckDB still detects the header and
  the types. Binding fell from 29 to 11 ms. On 6,000 random files, half of them with one irregularity, results and error
  messages equaled plain DuckDB's.

Median CPU ms of 30 new files, in three alternating rounds on a loaded machine:

| | q01 | q02 | q03 |
|---|---|---|---|
| Before | 65, 51, 51 | 63, 68, 73 | 44, 44, 51 |
| With the hint | 36, 38, 41 | 47, 52, 57 | 30, 35, 32 |
| With the hint and `threads = 1` | 34, 31, 26 | 41, 39, 36 | 29, 30, 25 |
| Cached file | 9, 9, 10 | 8, 9, 8 | 9, 10, 8 |

In the remaining profile of q02, parsing is 15%, sniffing 13%, recording the cache entry 8% and encoding the upload 8%.
Up to 40% is DuckDB's Python module polling: it sleeps only while a task is blocked, not while a background thread runs
the only task. A blocked dummy task would make it sleep, but could deadlock if DuckDB ordered the input's pipeline after
it. That was not built, since the polling uses an otherwise idle core and plain DuckDB does the same.

## A cached file

Nothing was changed. Plain DuckDB takes 5.4 to 5.9 ms for q01 on two local tables of ten rows, so the extension adds about
3.5 ms. The profile is flat: gRPC's threads and the receiving thread take 11%, the file cache 6% (half of it the
checksum), and our optimizer and serializing the plan about 3% each.
