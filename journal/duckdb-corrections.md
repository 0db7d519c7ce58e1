# Corrections of DuckDB 1.4.3

An oracle of the same version cannot show DuckDB's own defects. These causes come from its source. Each correction is a pass
in `planner/plan_preparation.cpp`. Their costs were not measured.

| Cause | Chosen | Rejected |
|---|---|---|
| The `date_trunc` rule keeps `<=` for an exclusive bound, and folds comparisons that can be NULL | Remove the rule, and use a bound only after evaluating the function on both sides of it | Only removing the rule, which loses pruning |
| An ASOF join tests further predicates on the nearest row only | Fold a left-only predicate into the key. Otherwise rank the matches of a regular join, which is quadratic | A new operator: more work than this rare form justifies |
| `GROUP BY ALL`, `DISTINCT` calls and set operations never apply a collation | Group and join on collation keys | Collating every key, which would merge the outer rows of a correlated subquery |
| `lead` with an argument order ranks the current row as a member of a frame that omits it | Reduce a forward offset by one | |

The join corrections moved from the coordinator to the executing process. That broke two unit tests, whose executor
deserialized stage plans without preparing them.
