# Statements failed on a row that DuckDB never evaluates

**Found by.** An independent tester (a model) of the known leads on SQL.

**Symptom.** A cast or a product in the select list of `ORDER BY ... LIMIT`, an invalid `LIKE ... ESCAPE` pattern in an
unmatched local row, and a guarded `chr` in `--replace-where` failed. Four more cases are open.

**Cause and fix.**

| Case | Cause | Fix |
|---|---|---|
| `ORDER BY ... LIMIT` | DuckDB's late materialization computes the select list for the result only. A remote scan has none. | `DeferFallibleProjections` moves the projections above the top-n, under DuckDB's conditions: one table, and up to `late_materialization_max_rows` (50) rows. It skips a select list with a client-only function. |
| `LIKE ... ESCAPE` | The client computes the call under `TRY`, which does not catch its `SyntaxException`. | Under `TRY`, the call raises an `InvalidInputException`. |
| `--replace-where` | `predicate IS TRUE` evaluates every operand of `AND` for every row. | The predicate is a `WHEN` condition. Its fallible functions are marked, or DuckDB would reorder the operands after some chunks. |

**Open.**

- An overflow in a predicate behind a UDF guard. The cluster applies arithmetic first, so that it need not send the rows.
  Applying it under `TRY` [was undone](udf_beside_arithmetic_downloads_operands.md).
- An overflow in a join key inside `OR`. Testing it as a residual can make the join quadratic, and `TRY` would hide the
  error on rows that DuckDB does evaluate.
- `count(x * 1000)`, which DuckDB turns into `count(*)` from its statistics. Doing so without them would hide the
  overflow that DuckDB reports for a column with NULLs.
- A cast in a local join key, if the remote side is empty. DuckDB skips the probe side then.

**Cost.** Such a top-n carries the operands of its select list instead of the results, and computes its keys again.

**Test.** `tests/sql/expressions/test_dropped_row_raises_no_error.py`
