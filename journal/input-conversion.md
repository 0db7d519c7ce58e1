# Reading input without silent changes

## Problem

DuckDB's readers and casts are lenient, which suits exploration. A load is permanent. With DuckDB 1.4.3:

| Input | Result, without an error |
|---|---|
| `01/02/24` cast to `DATE` | `0001-02-24` |
| `2024-01-01 10:00:00+02` cast to `TIMESTAMP` | The offset is dropped. |
| `10:00:00 PM` cast to `TIME` | `10:00:00` |
| A truncated `.csv.gz` of 2,000,000 rows | 939,299 rows |
| A truncated `.csv.zst` of the same | 1,171,080 rows |

Casts to integers and decimals also round, and the sniffer may skip leading lines or take `#` for a comment marker.

## Options

| Option | Outcome |
|---|---|
| `read_csv` with the table's types | Rejected: the text is gone before it can be checked. |
| Cast, cast back and compare | Used for typed Parquet columns. For text it would refuse `1.50` and `007`. |
| Read text, cast it, and check it by a rule for each type | Chosen for CSV. A 2 GB file takes 63 s of CPU, encoding included. |

The sniffer decides only the delimiter and a new table's types. Rows are read with a fixed dialect in strict mode.
Compressed files are decompressed a second time, on the thread that computes the batch digest, to prove that they are
complete.

## What failed

- With `strict_mode = false`, one ragged row made the sniffer choose a delimiter that does not occur, giving one text
  column. `ignore_errors = true` found the right delimiter in each ragged sample. An unclosed quote still gives one
  column, so a single column that contains a delimiter is refused.
- The truncated archives were committed by the first version. We had assumed that the reader checks the trailer.
  The first check missed them too, because zlib clears that error on the next read.
- Eighty variants of one file, saved as spreadsheets and people save them, gave no misread number or date on append. On
  creation, Unicode minus signs, full-width digits and accountants' negatives made a numeric column `VARCHAR`; they are
  now refused. Rows of totals or units still load on creation, because nothing separates them from data.
