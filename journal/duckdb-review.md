# Reading the scan, the bridge and the rewrites against DuckDB 1.4.3

**Problem.** The fuzzer finds only what its generator writes. The fused operators, the batch format and the planner's
rewrites rest on assumptions about DuckDB that nobody had listed.

**Method.** We read `src/worker/operators`, the encodings, filters, indexes and Parquet reader of `src/scan`, the batch
codec, and `src/planner` except validation. Each assumption that looked doubtful became a query, about 110 in all, on three
workers with forced shuffles, compared with plain DuckDB as text so that the sign of a zero counts. We opened DuckDB's source
for the rows marked *source*; the other rows rest on those queries or on reading our code.

## Mismatches

| Query | Cause | Outcome |
|---|---|---|
| `fill(v) OVER (ORDER BY local_column)` gave 145 for 143 | A window's sort key was uploaded as ranks, but `fill` interpolates along its values | Fixed: the values are uploaded |
| `stddev` of equal values gave 1.3e-17 for 0; `var_pop` of values near 1e308, or of one NaN, gave NaN for 0; NaN among several values gave NaN for an error | Each task's mean came from `avg`, which sums. DuckDB updates a running mean, returns 0 for one row and rejects an infinite result (*source*) | Fixed: tasks exchange DuckDB's own state and merge it with its `Combine`. One aggregate replaces three, and relays can merge it |
| `struct > ALL (two rows)` was wrong for 592 of 6,000 rows | DuckDB's nested loop mark join; see [duckdb-join-defects.md](duckdb-join-defects.md) | Fixed |
| `chr(p.code)` fails on a local row that the join would drop | An expression moves to the client if DuckDB labels it infallible. Of 180 overloads that we could make fail, 58 have that label, among them the JSON functions on `VARCHAR`, `substring` and `to_timestamp` | Kept at first, because not moving them would upload a whole JSON document or string instead of an id. Fixed [later](independent-sql-check.md) by deferring the error |
| `bitstring_agg(x)` fails and asks for bounds | It reads them from column statistics, which remote tables withhold | Kept; the message gives the remedy |
| `hour(ts)` as a group key is NULL for an infinite timestamp; plain DuckDB gave 0 and split the group | Not examined further. NULL is the function's value | The cluster is right |

The first query on the variance of equal values passed, because every task had the same row count and so the same rounding.
The existing tests compare floating-point results with a tolerance, which hid the difference, but `HAVING stddev(x) = 0` does not.

## Checked without a finding

| Area | What was checked |
|---|---|
| Vectors | Every reader flattens or uses the unified format, and skips the bytes of NULL rows. Arrays of structs, maps, unions, `VARIANT`, `BIT` and untyped NULL cross the bridge. |
| String lifetimes | Decoded strings hold a reference to their column or batch. Group keys are copied out of their table. |
| Dictionary identifiers | The scan and the batch decoder emit flat or constant vectors, so DuckDB has no identifier to cache results under. |
| Equality and hashes | -0.0, NaN and -NaN in joins, groups, `DISTINCT`, lists, arrays and top-n; equal intervals and `TIMETZ` values with different bytes. |
| Collations | Explicit ones and `default_collation` in joins, `IN`, `LIKE`, set operations, `min`, `arg_min`, `median`, windows and `DISTINCT ON`. |
| Statistics | NaN and infinite dates and timestamps in ranges and key filters. Row groups are pruned only on signed integer, date and timestamp columns. The signs of zeros and NaNs survive a load. |
| Aggregates | `avg` and `sum` of each width; `arg_min` by `UBIGINT`, `HUGEINT`, `TIMESTAMP_NS`, `TIMETZ`, `BIT` and `ENUM`; empty and all-NULL input; `EXPORT_STATE`. `DISTINCT ON` binds the `arg_min_null` that DuckDB does (*source*). |
| Overflow | Vectorized arithmetic falls back to DuckDB and raises its errors, also under `TRY` and `TRY_CAST`. |
| Volatile functions | `uuid()` and `random()` on either side of a join and in lambdas. `now()` in a lambda runs on the client. |
| Settings | Every setting that functions, casts and operators read through `GetSetting` or `TryGetCurrentSetting` (*source*). Those that change results travel with the plan; the others choose algorithms or act when the client binds. `Calendar` and `TimeZone` also inside lambdas, JSON and nested casts. |
| Order | A sorted subquery or CTE keeps its order into `list`, `first`, `DISTINCT ON`, `row_number() OVER ()`, filters, `LIMIT`, `UNION ALL` and positional joins. A join above it does not, which SQL allows. |
| Operator contracts | The replaced aggregates run on one thread and reset their state for each iteration of a recursive CTE. The scan checks for cancellation on every vector. |
