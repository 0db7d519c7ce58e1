# One CSV reader

**Problem.** Queries took types and quoting from DuckDB's sample of 20,480 rows, and a route plan has 50,000: a later `0.4` became 0, and `00120`
became 120. `n/a` or `1,200` made a column text, so `max` compared strings. Dates such as `14 Mar 2026` were text or dates depending on the
statement, which took 1,100 lines, special cases in `PIVOT`, and five open bugs. To avoid the rows that DuckDB's parallel scan drops, each file
was parsed twice by one thread: 14.7 s for the 2 GB file, against 1.3 s.

## Options

| Option | Outcome |
|---|---|
| `sample_size = -1` on DuckDB's reader | Not built as the main path. Its sniffer is sequential, detects one date format per file, and takes a wider row for the header. It remains for options that only DuckDB's scanner has. |
| Guess types from a sample, and rebind on a mismatch | Rejected without measuring: a rebind after rows have been returned is impossible, and rebinding was the source of the old bugs. |
| Parse once into the file cache at bind time | Rejected without measuring: it encodes columns that no query reads, and needs a writable cache. |
| Two parallel passes with our own tokenizer (chosen) | The first finds the rows and profiles each value. The second converts only the columns that the query reads. |

Threads guess where the first row of their 1 MiB block starts, as DuckDB does. The difference is that a guess is used only if the previous block ends
exactly there; otherwise the block is read again. The second pass compares each block's checksum with the first's, so both read the same bytes.

A column's profile is the set of kinds of its values, and the set of date formats that fit them all. Both merge in any order, so the type depends neither
on the order of rows nor on blocks or threads. A column stops being classified once it has text, which is why long text columns cost nothing.

## Figures

Client CPU time with 4 threads, in a new process. The machine had a load of 100 to 280 on 32 cores, so wall times are not comparable.

| | Plain DuckDB | 6fb4b1f8 | Now |
|---|--:|--:|--:|
| Local aggregate of four columns of the 2 GB file, s | 8.07, 7.99 | | 7.06, 6.73 |
| Its peak memory, MiB | 396, 366 | | 114, 114 |
| Local aggregate of 50,000 rows, mean of 50, ms | 39.7 | 24.5 | 12.3 |
| q08 on the 2 GB file, first (it also records the cache) and repeated, s | | | 8.18, 0.038 |

q08 against 2 million shipments, alternating with plain DuckDB on the same files, at a load of 95 to 125. Cells are wall / CPU seconds of the client.

| Threads | Plain DuckDB | First query | Repeated |
|---|---|---|---|
| 4 | 8.65 / 8.37, 8.25 / 7.86, 7.24 / 7.96 | 13.87 / 8.29, 9.93 / 7.57, 9.08 / 7.32 | 0.020 to 0.039 / 0.01 |
| 16 | 5.19 / 8.31, 4.95 / 8.75, 3.81 / 8.48 | 8.37 / 8.32, 6.90 / 8.41, 7.66 / 9.33 | 0.029 to 0.049 / 0.01 |

The first query takes 0.92 to 1.10 times plain DuckDB's CPU time, and 1.2 to 2.0 times its wall time. Both got under two cores, so the target of 1.5 times
needs an idle machine to confirm. The first pass is 3.1 to 3.7 s of that CPU time.

## Decisions

- A column with two readings gets the type of the readings other than text, and fails when its scan starts. With `VARCHAR`, `sum(rate)` failed to bind, and
  DuckDB has no hook for a binder error of a Python relation.
- A column of only `F` was text at first, as in `load`. Existing tests showed that queries rely on DuckDB's `BOOLEAN`, so only `load` keeps it text.
- A comparison of 100 small files and option sets with DuckDB found one defect: with `nullstr = 'n/a'`, an empty field among numbers failed. The column is now text, as in DuckDB, and the error for `n/a` suggests `nullstr = ['', 'n/a']`.
- `load` keeps its exact conversions in SQL, and takes its rows, types and date formats from the same first pass. Its sniffing of samples is gone.
- A pipe is copied to a file. Tracking which writer of a named pipe belonged to which binding took 600 lines and had two open bugs.
- `--merge-on` with some columns first finds the replaced rows as before. One worker then joins the input with only the segments that had a match.
  Reading the stored rows on the client would download raw rows, and would not be serializable.
- Python's `connection.read_csv()` sniffs inside DuckDB and passes the result as `columns`, which cannot be told from types that the user stated. So the
  extension replaces the method with one that writes the SQL call. Adding `sample_size = -1` alone would still swap days and months; only file objects get that.

## Not solved

Each binding of an uncached file repeats the first pass, so a Python relation pays for it twice.
DuckDB compares the listed labels of a `PIVOT` as text, so `'14 Mar 2026'` matches no `DATE`, as with a clean file. The old code refused that case.
