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

## Defects that the second oracle found

The [fuzzer](differential-fuzzing.md#runs-with-the-second-oracle) found these. Turning off DuckDB's optimizer passes one at a time
named the faulty pass, and its source gave the cause. `disabled_optimizers` is no remedy: it applies to the user's whole database.

| Cause | Chosen | Rejected |
|---|---|---|
| Two rules move a cast to the constant if it is "invertible", which ignores `TRY_CAST`, nested types, and a string that ICU casts to NULL | Subclass both rules, and allow plain numeric casts only | Excluding `TRY_CAST` and nested types alone, which missed `tz::VARCHAR <> 'k3'` |
| Duplicate grouping keys are merged across grouping sets. An inner join makes its two keys duplicates, so `CUBE (a.k, b.k)` is wrong | Hide such keys in a one-operand `COALESCE` during optimization | A cast to the same type: statistics propagation took it for numeric and raised `INTERNAL` on a constant string |
| An outer ASOF join with a provably empty input becomes an empty result | Hide the input under a sort without keys during optimization | |
| The deliminator turns `<>` in an `EXISTS` into `IS DISTINCT FROM` for a mark join, does the reverse for a semi join, and keeps changed conditions when it gives up | Hide one operand of each inequality, unless a filter tests the subquery and it has only `=` and `<>` | Hiding all of them, which would keep a delim join in the common correct case |
| The ASOF operator drops an anti join's rows that have a NULL key or no partition on the right | Use a regular anti join, which is equivalent | |
| `nth_value(x, n ORDER BY ...)` tests `n < frame_width` | Return `last_value` if the frame has exactly `n` values | |
| With an argument order that is a prefix of the window's, ranks come from row positions | Prepend a constant key, which selects the general algorithm | |
| The sort below a window decodes a partition column from its sort key, so a column with a collation becomes its collation key | Give [every sort key](bugs/added_sort_changes_values.md) the binary collation; the binder has applied the requested ones | Dropping the collation, which lets `default_collation` apply |
| `date_trunc` copies the nullability of its unit, so `count` counts the NULLs of an outer join | Remove its statistics callback | |
| The binder merges `count(DISTINCT x)` with `count(DISTINCT x COLLATE NOCASE)`, because collations do not affect type equality | Tag the argument when the call is bound | A pass, which sees only the merged call |
| The binder replaces [a second reference to a grouped select item](bugs/alias_and_position_key_is_42.md) with 42 | Detect it in a pass, merge the keys of the parsed statement, and rebind | Rewriting the plan, whose readers are bound as `INTEGER` |

**Duplicate groups.** We had recorded duplicate groups above a `ROLLUP` as an unstable oracle, and skipped such queries. The cause is
general. A chunk of one row whose keys are constant vectors has a constant hash, which makes the hash table's vector of partition
indices constant. The fast path for later chunks fills that vector without resetting its type, so each chunk goes to the partition
of its first row. With two threads, `GROUP BY id // 2` above a `ROLLUP` of 9,000 rows returned 6,160 to 6,758 groups instead of 4,501
in 10 of 15 runs. A Python UDF also returns a constant vector for one row. By the source, a single-threaded worker is exposed once
it spills; we did not reproduce that. The keys now pass through a cast that flattens one-row chunks. Workers add it last, because
their fused operators match bare columns.

**Plans that lose their remote table.** The later phases ran only if the optimized plan still had a remote table. A query whose
remote input was provably empty therefore got half of the corrections. All phases now follow the bound plan.
