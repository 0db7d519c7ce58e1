# A LEFT JOIN with LIMIT reported matched rows as unmatched

**Found by** an independent tester of the planner, a model.

**Symptom.** `local LEFT JOIN remote ON p.id = coalesce(s.id, 0) LIMIT 10` returned rows padded with NULL that the join
does not contain.

**Cause.** The rewrite reads only `n` matching remote rows, and sorts the real matches first by `key IS NOT NULL`. A key
such as `coalesce` is not NULL in padded rows either.

**Fix.** The rewrite applies only if the key is a column, or a cast of one to a type that is not nested.

**Rejected.** DuckDB's `PropagatesNullValues`, which trusts each function's own declaration.

**Cost.** With any other key, the scan no longer stops early.

**Tests.** `tests/sql/joins/test_left_join_limit_null_padding.py`.
