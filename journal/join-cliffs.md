# Five cliffs of joins and disjunctions

**Problem.** Each of these queries cost far more than an equivalent one, because it compared all pairs or scanned all rows.

**Method.** Task CPU milliseconds on a busy machine, the best of two or three runs, on 2 million rows. The text keys were timed on 48 million. The first four were not timed before
their change on this machine. Their target is 10 times the equivalent query.

| Query | Pass | Before | After | Equivalent query |
|---|---|---|---|---|
| A local table joins a grouped CTE with two readers | `filter_shared_ctes` | Scans all rows | Scans under a tenth, in a test | |
| 300 operands `(a = 1 AND b = 2) OR ...` | `factor_disjunctions` | | 41 | 22 |
| `postcode LIKE prefix \|\| '%'` with 300 prefixes | `bound_prefix_joins` | | 551 | 115 |
| The first row after each of 26 times | `join_nearest_rows` | | 131 | 18 |
| `route_id::VARCHAR = text` | `parse_text_keys` | 1,050 | 43 | 45 |
| `'R-' \|\| lpad(route_id::VARCHAR, 7, '0') = code` | None: a batch looks up each repeated string once | 1,000 | 505 | 45 |

- The CTE's readers stand in as scans while key filters are derived, so the rule needs no logic of its own. Deriving them only below the CTE's operator found nothing, because DuckDB had put
  the CTE below the join with the local table.
- An `ASOF` join sorts each task's rows, at about 65 ns each. With one bound per key there is only one pair per row, so the rewrite needs an estimate of four. Finding each row's nearest
  bound first would avoid the sort; it was not built.
- `factor_disjunctions` follows view matching, because a view can contain the disjunction without storing its columns.
- The generator of these shapes first drew its small side from a table of at most 3 rows, and so passed without testing much. The counter of `join_nearest_rows` showed that.

**Still open.** Any other computed string key has no key filter, and costs 11 times the integer's. A join of two fact tables with a local table of 11 million rows took 1.8 s against 1.0 s
without it; two of its stages are single tasks. Joins above an aggregate of under `max_gather_rows` groups still run in one task.
