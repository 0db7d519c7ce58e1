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
