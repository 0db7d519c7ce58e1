# csv_layout_drops_rows

**Found by.** An independent review (a model) of the CSV reader, with about 400 small files and option sets, and 2,500 random ones.

| Symptom | Cause | Fix |
|---|---|---|
| The first row of a file without a header was lost, also in `COPY FROM`, if its numbers and dates were empty. | An empty field was no evidence, and the default is a header. Only 32 rows were compared. | As in DuckDB, an empty field above a column that is not text is a value. 32 values are compared. The unnamed index of pandas and R is exempt. |
| One file of a glob without headers lost its first row if it had only text and NULLs. | Each file was detected alone. | If one file has no header, the others need an evident one. |
| One malformed row such as `#1002,2` dropped every row that starts with `#`. A comment line cut `Dock #4` short, and turned off the checks for `n/a`. | Such a file went to DuckDB's scanner, which detects `#` as a comment anywhere. | The reader skips comment lines itself, and reports a line that can also be a row. |
| The lines of a quoted field, such as code or a Markdown table, chose the delimiter. | Candidates were ranked by rows, and the head could end within the field. | They are ranked by lines, and the head counts only line ends outside quotes. |
| `1;1,5;2,5` was split at its commas. | Both delimiters fit every row. | The one that leaves no delimiter in text is preferred. |
| One `14 Sept 2026`, `2/30/2026` or `1,20,000` made a column text without an error. | Only a few padded forms counted as invalid dates. | Any day, month and four-digit year counts. |
| With `nullstr = 'NA'`, an empty line made a single column of numbers text. | It was read as an empty string. | It is skipped, as in DuckDB. |

**Not changed.** A file without a header whose columns are all text or empty has its first row taken as the header. DuckDB differs if a column is empty,
but then reads the header of a file with trailing delimiters as a row.

**Test.** `tests/csv/test_irregular_files.py`
