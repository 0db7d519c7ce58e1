# alias_and_position_key_is_42

**Found by.** An independent tester (a model) of recent fixes.

**Symptom.** `SELECT v % 2 AS x, x * 10 ... GROUP BY 1, x` returns 420 in every row, and `GROUPING SETS ((1), (x, z))` groups its second set without
`x`. Plain DuckDB 1.4.3 is wrong too.

**Cause.** `GroupBinder::BindSelectRef` replaces a second reference to a select item with the constant 42, and `TryBindAlias` then maps the alias
to that key.

**Fix.** None was tried. The bound plan does not say which item the constant stands for, and its readers are already bound as `INTEGER`. A fix
must change the statement before it is bound, or refuse the plan, for which it must tell this constant from a user's 42.

**Test.** `tests/bugs/inherited/test_alias_and_position_key_is_42.py`
