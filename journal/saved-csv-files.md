# CSV files as people save them

**Problem.** We ran 18 variants of one small file through plain DuckDB 1.4.3. Encodings failed with a message that names
the option. A padded title, decimal commas, month names and a row of units failed with errors that do not mention the
file (`sum(VARCHAR)`, `Column "id" does not exist`). Two were silently wrong: `02/01/2024`, meant as February, became
2 January, and `02/01/24` became 24 January 2002.

## Queries

- **Correct the options automatically.** Rejected: the same SQL would give other rows than plain DuckDB, and `1,234` has
  two readings.
- **Examine every file at bind time.** Rejected: a second sniff would slow every local query.
- **Examine the file after a binder error (chosen).** A successful statement only records its reader calls. The patterns
  are those that `load` uses. DuckDB has no such hook for its relational API, so `connection.sql` gets no hints.

Ambiguous dates cause no error, so hybrid queries check them when the sniffer chose a format that does not start with a
four-digit year. The check stops at the first value that rules out the other order. Files with ISO dates and cache hits
skip it. It is the one case in which we refuse a file that plain DuckDB reads.

## Totals and units in `load`

A totals row doubles every sum, and it was loaded silently when its label was in a text column. Matching labels in every
row was rejected, because `Total` is an ordinary value in statistical tables. Only the last line with a digit is
examined, which costs one 64 KiB read, or one more decompression of a compressed file. Unlabelled totals are found by
arithmetic on the sample; three addends are required, since ids 1, 2, 3 end in their own sum.

That left unlabelled totals in appends and in files beyond the sample, and labelled ones followed by a note. Summing every file
would parse it twice. Totals usually leave fields empty, so the whole file is summed only if its last line has fewer values
than nearly all others in the tail.

## Line ends and encodings in `load`

DuckDB's strict reader refuses mixed line ends and lines of spaces.

| Option | Outcome |
|---|---|
| `strict_mode = false` | Rejected: it also accepts misplaced quotes. Used only for sniffing, it failed on a valid CRLF file. |
| Normalize after a failure, and load again | Rejected: a line of spaces in a file of one column causes no failure |
| A file system that filters while reading | Not built: DuckDB's reader could no longer seek |
| Scan the lines first, and copy an irregular file (chosen) | A regular file costs one more sequential read |

The first scan ignores quotes, so it needs no delimiter. Only if it finds something does a second one follow the reader's
quoting rules, because Excel ends rows with CRLF and the lines within a cell with LF. Other encodings are converted by iconv
first. DuckDB's Latin-1 decoder refused the `€` and `’` of Windows-1252, so no option could load such a file.

## A second set of files

A model wrote about 60 variants of a library's loan list, and loaded each as a new table and as an append.

| Before | Now |
|---|---|
| Five forms of totals were appended as data, and three of them also entered a new table | Refused |
| A blank first line was reported as a repeated header, and `sep=;` as a column | Skipped |
| ` 1.5 ` and ` true` made a column `VARCHAR` | `DOUBLE` and `BOOLEAN` |
| `21-Feb-24`, `2/21/24 0:00` and `#DIV/0!` made a column `VARCHAR` | The error names the option |
| `21/02/2024` needed an option although it has one reading | Detected; a column of ISO dates costs no query |

A title stays an error: `name`, followed by `Smith, John`, could as well be a header and a value. `20240221` stays an integer.

## Falling back to the reader of `load`

A join failed on files that `load` reads. Passing `load`'s options to `read_csv` is not enough, because `load` also rewrites line
endings and has a date format for each column. The query therefore runs `load`'s own input query into a clean temporary CSV file and reads that.
Using it for every file would change results that DuckDB gives today, so three failures trigger it: an error of the sniffer, a binder
error for which there is a hint, and a cast of a text column to a date. We expected the first two to suffice, but DuckDB binds
`DATE = VARCHAR` with an implicit cast and fails only at the first row.
