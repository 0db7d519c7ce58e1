# A null-safe comparison below NOT selected and deleted too many rows

**Found by.** An independent tester, a model, who replayed public DuckDB bug reports against loading.

**Symptom.** `NOT (a = b OR (a IS NULL AND b IS NULL))` selected, and `--replace-where` deleted, the rows with exactly
one NULL operand.

**Cause.** DuckDB 1.4.3 rewrites the inner expression to `IS NOT DISTINCT FROM` wherever it occurs. That is false where
the original is NULL.

**Fix.** Loads and corrections no longer run any of DuckDB's rewrite rules except constant folding. For queries,
`RestrictEqualOrNullRule` removes the rule and applies it only to filters and join conditions, through AND and OR, where
NULL and false have the same effect. Reading the other rules showed one more fault: `x * -1 > c` became false if `c` was
the type's minimum. `KeepNegatingProducts` prevents that rewrite.

**Cost.** Null-safe joins remain hash joins. A comparison of `x * -1` is no longer solved for `x`. A deletion's LIKE
patterns and regular expressions are not simplified.

**Tests.** `tests/corrections/test_equal_or_null_predicate_is_exact.py`,
`tests/corrections/test_deletion_predicates.py`.
