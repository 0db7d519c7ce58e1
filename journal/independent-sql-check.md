# Independent check of split SQL

## Problem

The placement tests and the fuzzer were written with knowledge of the planner, and checked privacy through `EXPLAIN` and
byte counts. This check uses queries written without reading `src/`, and decodes the socket.

## Method

| Check | File |
|---|---|
| Values, types, order and the download bound on the socket | `tests/sql/test_retail_queries.py` |
| Decoded uploads and plans, `EXPLAIN`, `keys_only` | `tests/privacy/test_uploaded_bytes.py` |
| Six kinds of key, 0 to 300,000 keys | `tests/placement/test_key_sets.py` |
| Download guard, backpressure, `LIMIT` | `tests/downloads/test_downloads.py` |

`tests/sql/retail/` has six remote tables (995,120 rows, string keys, no clustering) and nine local files. 101 queries were
written before the first run; four were added with the fixes. Every download bound is at most 160,000 bytes, and a control
shows that the matching join keys alone exceed that. Private text starts with `private-COLUMN-`, so it can be found in
the traffic; a control shows that the decoder finds it when the cluster does compute on it. A further test changes only
the private values and requires byte-identical plans and uploads, which covers numbers and statistics too.

## First run (35a48c6)

All 101 results equalled plain DuckDB, and 100 were within the download bound. The suite took 44 s. Most faults were in
privacy, which no comparison of results can show.

| Query | Fault | Cause |
|---|---|---|
| `udf_on_a_remote_group_key` | Downloaded 766,694 bytes; the bound is 66,816 | DuckDB pushes `HAVING udf(key)` below the aggregate |
| `pivot_on_local_column` | Label values in the plan | `PIVOT` names columns after data, and aliases were serialized |
| `funnel_by_shared_local_cte` | Label uploaded | Ids did not pass through `UNION ALL` |
| `referral_depth_by_recursive_cte_from_a_file` | Label uploaded | Nor through a recursive CTE |
| `pivot_with_many_columns` | Label uploaded | Nor through the operator that DuckDB uses for wide pivots |
| `labelled_totals_by_cube` | Label uploaded | The final `CASE` on `grouping()` and the label ran remotely |
| `bundle_sales_by_unnest` | Label uploaded | Equal nested values had different ids, so grouping needed values |
| `month_over_month_by_shared_cte`, `conversion_by_joining_two_summaries`, `dense_calendar_by_cross_join`, `upsert_into_local_table` | Label uploaded as a join key, which `keys_only` allows | The label is joined only to local values, but the join runs remotely |

Later tests found three more:

| Query | Fault |
|---|---|
| `struct_update` on remote columns | `INTERNAL` error. The function reads its arguments' aliases at run time, and a rewrite had dropped them. |
| `local LEFT JOIN remote LIMIT 10` | Scanned all 4 million rows. Nine other `LIMIT` shapes stopped early. |
| One local key, joined through one remote table to a second, clustered one | Scanned all 3.3 million rows; the second table was not pruned. |

The 98 queries that need no Python UDF gave the same CSV through `splitplan sql -f` as through DuckDB's shell, apart from
floating-point rounding and unrequested order. A fault that remains is a strict expected failure in its test file.

In one timed run on a loaded machine, the median query took 0.45 of plain DuckDB's time, with a warm file cache. The worst were
`udf_on_a_file_column` (1,470 against 339 ms) and `audience_size_by_union` (159 against 80 ms).

## Fixes

- **Aliases** are removed while a plan is serialized, except for the arguments of functions that bind on them.
  `alias()` now runs on the client. The pivot still uploads one boolean per label, so `keys_only` refuses it; its
  `keys_only` flag was removed.
- **`HAVING` with a UDF.** The first idea was to pull the filter back above the aggregate after optimization. That is
  wrong: the optimized plan does not tell `HAVING` from `WHERE`, and `WHERE is_number(code)` can guard `sum(code::INTEGER)`.
  A `LIMIT` without a row count now blocks the pushdown during optimization and is removed afterwards.
- **`struct_update`** becomes `struct_pack` before optimization. Making it client-only would have downloaded raw rows.

## Mistakes in the checks

- `rows_scanned` counts whole row groups, so it shows a key set's effect only on a table clustered by that key.
- `UNION ALL ... LIMIT` over two scans was first held to half of one table and failed in one of two runs. Like the other
  shapes, it is now held to half of what the query scans without `LIMIT`.

## Key sets beside plain DuckDB

`PYTHONPATH=tests python -m bench.key_sets --row-count 16000000 --repeat-count 1`: an inner join grouped by a local label,
on 16 million unclustered rows. Four workers with two threads each, against DuckDB 1.4.3 on native storage with eight
threads. Keys are drawn with replacement from 32 million values, so 20 million rows hold about 15 million distinct keys.
Each cell is one run in milliseconds, splitplan / DuckDB, upload included. The 32-core machine had a load average of 100
to 225, so only large differences mean anything.

| Keys | 0 | 100 | 50,000 | 1 million | 20 million | MB uploaded at 20 million |
|---|---|---|---|---|---|---|
| integer | 45 / 3 | 44 / 222 | 78 / 337 | 1,305 / 960 | 14,375 / 2,966 | 84 |
| string | 34 / 23 | 61 / 1,189 | 317 / 914 | 2,687 / 1,314 | 54,875 / 5,947 | 178 |
| date | 24 / 10 | 56 / 188 | 71 / 477 | 376 / 1,021 | 42,598 / 6,739 | 77 |
| composite | 30 / 14 | 38 / 916 | 466 / 900 | 2,642 / 982 | 60,812 / 4,730 | 95 |
| `timestamp::DATE` | 37 / 5 | 246 / 223 | 131 / 371 | 560 / 1,071 | 15,449 / 7,458 | 64 |
| `upper(key)` | 236 / 7 | 646 / 1,033 | 544 / 867 | 3,074 / 1,089 | 65,631 / 17,085 | 179 |

All 60 results, semi joins included, were exact, and no download exceeded 2,600 bytes. With 20 million keys each worker
held 2 to 3 GB.

## Second check: the code after c791aa3

This time we read the code first: placement, staging, key indexes, join filters, summaries, and the file, upload and
partial-result caches. Each doubtful assumption became a query, about 220 in all. Results were compared as text with plain
DuckDB on two clusters, one with default settings and one that shuffles every join. For 23 queries we searched the decoded
socket for private text instead. Every fault was in placement or on the client; the new join and index code had none.

| Query | Fault | Cause and fix |
|---|---|---|
| `TRY(p.payload ->> 'n')` on a local Parquet file | One group of empty strings instead of three groups | DuckDB evaluates a function that it labels infallible on the whole dictionary, and reuses the unfinished output after `TRY` catches the error. Above a hash join's build side it sees flat vectors; moving the call to the scan exposed the defect. The moved copy is now labelled fallible. The manual had recommended this very form. |
| `CASE WHEN json_valid(p.j) THEN (p.j ->> 'n')::INTEGER END`, `TRY((p.j ->> 'n')::INTEGER)`, `chr(p.code)` with an invalid unmatched row | An error where DuckDB has a result | The call moved out of its guard. Its error is now deferred; see below. |
| A prepared join, executed after `SET TimeZone` | `hour(local) = hour(remote)` held for 0 of 30,000 equal instants | Local operators kept the bound zone, and the cluster received the current one. `Calendar`, `default_collation`, `default_order` and `ieee_floating_point_ops` also differed from DuckDB. The fragment now keeps its settings, except `scalar_subquery_error_on_multiple_rows`, which DuckDB reads during execution. |
| `WHERE udf(code) AND code::INTEGER > 5` | A conversion error | The cast ran in the cluster, before its guard. Only the client now raises the error of a later cast of a string. |
| `PIVOT` on a local column inside a materialized CTE | Labels in the plan, even under `keys_only` | A CTE reference serializes its column names. They are removed like aliases. |
| `coalesce(p.enum_column, 'none')` as a group key | Values uploaded, and all labels in the plan | A bare cast was never moved to the client. One from an `ENUM` now is. |

**Deferring errors.** There were three options. Leaving such calls in the cluster uploads a whole JSON document instead of an id.
`TRY` alone turns a required error into NULL. We chose `TRY` plus a failure flag, which the cluster checks where the call stood,
so joins, `CASE` and `TRY` guard it as in DuckDB. The call is evaluated twice, so a list of common functions that cannot fail
is exempt. 100,000 failing rows took 2.8 s in one run on a busy machine, because `TRY` throws once per row.
Grouping by `j ->> 'n'` on 2 million local rows took 906, 836 and 807 ms of client CPU time, against 555, 529 and 461 ms before
(three alternations, medians of 7, busy machine, answers not compared). The exempt `left(j, 6)` took 294 to 349 ms, against 271 to 334 ms.

The first version lost errors, which a further independent check found. In `SELECT upper(v) FROM (SELECT j ->> 'n' AS v ...)`, the outer
call also moved to the client, the checked `v` became unused, and invalid JSON gave NULL. A column derived from checked ones now
inherits their checks. The fuzzer cannot find this class, because it skips the queries on which DuckDB fails.

**Guards by UDFs.** Keeping every predicate that `CanThrow` on the client would also keep `shipped_at::DATE = ...` there, and
download the table. Our first fix kept only casts of strings there, but that has the same fault: `udf(x) AND code::INTEGER = 8`
downloaded every row, which violates P4. The cluster now runs such a predicate under `TRY` and keeps the rows on which it is true or
fails, and the client repeats it after the UDF. Other predicates are not wrapped, because `TRY` would hide them from the scan's
ranges and kernels, so an overflow that a UDF would have guarded still fails.

| Checked without a finding | Inputs |
|---|---|
| Key indexes, key ranges, shuffle filters | 600,000 remote and 315,000 local rows; 12 kinds of key and 3 composites, with both ends of `BIGINT`, `UBIGINT`, `DECIMAL(38)`, `UUID`, NaN, -0.0, infinite dates, NUL and NULL; inner, full and anti joins |
| Summaries | Medians and distinct counts at both ends of `BIGINT`, with `FILTER`, `ROLLUP` and empty input |
| Partial-result cache | Six queries after each of seven settings, a variable, local updates, appends to the joined table and an added column; 119 of 180 runs had hits |
| File cache | A prepared statement after its file changed; block ranges on `UINTEGER`, `DECIMAL`, `TIMESTAMP_NS` and `TIMETZ` |
| Opaque ids | `ENUM`, `BIGNUM`, `BIT`, `UNION`, collated strings, window frames, recursive CTEs with `USING KEY` |
| `load` | Padded integers of 17 and 20 digits are exact or refused; `--no-header --keep-empty-rows` keeps an empty first row |

**Guards above outer joins.** `CASE WHEN json_valid(j) THEN j ->> 'n' ELSE 'none' END AS v` is not NULL for unmatched rows, so
only its operands move. `v || code` is NULL for them, moved, and inherited the check of `j ->> 'n'` without the `CASE`. A derived
column now has one failure flag for the whole definition. Our first attempt still inlined the rewritten definition for the value:
in `TRY(coalesce(j ->> 'n', 'none'))` the moved call was NULL instead of failing, and the result was `'none'` instead of NULL.
Both now use the original. The new tests also showed that a moved `json_valid(j) AND ...` lost its guard, because DuckDB
short-circuits only conditions; it now moves inside a `CASE`. 14 of the 24 guarded queries failed before.

Those tests exposed [three defects of DuckDB's `TRY`](try-defects.md).
The `ENUM` labels that this check found in plans are the subject of `enum-labels.md`.
