# Storing each loaded value exactly

## Problem

[input-conversion.md](input-conversion.md) checks casts. Values also changed before and after the cast: in type detection
(`08450` in a second file), in DuckDB's Parquet reader (`DECIMAL(40,2)` 7.25 became 5.2e17; nanoseconds were dropped), in its
Hive support, and in its sort, which restores -0.0 from the sort key as 0.0.

## Options

Only the chosen options were built.

| Area | Chosen | Rejected |
|---|---|---|
| CSV types | Sample and load. On an inexact value, search all rows for a wider type and load again. | Examining all rows first reads every input twice. |
| Lossy Parquet types | Remove the annotation from the parsed footer, and decode the physical values in SQL. | Refusal by schema excludes pandas and Spark files. Precision 38 cannot hold 7.25 at scale 38. `TIMESTAMP_NS` cannot hold an INT96 of the year 9999. |
| Hive columns | Parse the paths, and convert the values as CSV text. | DuckDB's support overrides columns of the file. |
| `007` appended to an integer column | Refuse it unless `--column-type` declares the type. | Accepting it alters a postal code that first occurs in a later load. |

## Cost

CPU seconds of `load --create --threads 4`, in three alternating runs on a shared, busy machine. Large inputs have 3 million
rows of 7 columns, one of them with 17-digit fractions.

| Input | Before | After |
|---|---|---|
| CSV, 1,000 rows | 0.18-0.25 | 0.20-0.31 |
| Parquet, 1,000 rows | 0.16-0.20 | 0.14-0.18 |
| Large CSV | 6.6-7.3 | 7.3-7.6 |
| Large Parquet | 2.5-4.2 | 2.3-4.3 |
| In 100 Hive directories | 2.8-3.0 | 2.5-3.0 |
| With UTC nanosecond timestamps | 2.4-2.7 | 2.5-2.8 |
| With INT96 | 2.6-3.0 | 2.6-3.1 |
| Clustered by a `DOUBLE` | 3.1-3.5 | 4.1-4.5 |

An earlier run on the idle machine gave 9% more for the large CSV file and 15% more for the `DOUBLE` cluster column.

## What failed

- The round-trip test found that the sniffer makes a column of numbers `VARCHAR` if its first value is `-inf`.
- The cast to `TIMESTAMPTZ` applies a named zone to later values that have none.
- A column's only postal code with a leading zero, in the first or last row, was refused as a row of units or totals.
- `TRY_CAST` from `TIMESTAMP` to `TIMESTAMP_NS` throws on overflow, so the error named no file.
