# constant_key_42_is_refused

**Found by.** An independent tester (a model) of the fix of [alias_and_position_key_is_42](alias_and_position_key_is_42.md).

**Symptom.** `GROUP BY 1, getvariable('week')` was `UNSUPPORTED` in a view or in the CTE of an `INSERT` if the variable was 42.

**Cause.** The bound key looks like DuckDB's placeholder. Only the parsed statement tells them apart, and `SelectCollector` reached neither place.

**Fix.** It reaches the CTEs of an `INSERT`.

**Open**, and not tried. It does not reach views, macros, `SET VARIABLE` or `query()`. The refusal stays, because the old behaviour was a silent wrong answer.

**Test.** `tests/sql/aggregates/test_constant_key_is_accepted.py`
