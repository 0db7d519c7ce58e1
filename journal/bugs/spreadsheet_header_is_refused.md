# Valid spreadsheet headers were refused

**Found by.** An independent tester (a model), at c996b9a.

**How it showed.** A byte-order mark before a quoted name with a comma, or an LF in a header cell of a CRLF file, gave
"not valid CSV".

**Cause.** `load` gave the file to DuckDB's reader, which takes the line end from the first line break even within
quotes. The cause of the first case was not isolated.

**Fix.** [The loader's own parser](csv_range_boundary_loses_rows.md) reads the header, and the sniffer's sample has
neither the mark nor quoted line breaks.

**Cost.** None.

**Tests.** `tests/csv/test_spreadsheet_header_is_accepted.py`.
