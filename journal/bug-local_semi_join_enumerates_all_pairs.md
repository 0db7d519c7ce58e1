# local_semi_join_enumerates_all_pairs

**Found by.** An independent tester (a model) of the scan and operators.

**Symptom.** `EXISTS` from a local table to a remote one with only an inequality enumerates every matching pair, and
does not end at large sizes.

**Cause.** `FilterBroadcastRows` turned the semi join into an inner join with the numbered local rows. A correlated `EXISTS`
has such an inner join from the start.

**Fix.** With one inequality, each task keeps the smallest and the largest operand of each key, and one task joins those. The inner
join of such an `EXISTS` becomes a semi join.

**Failed attempt.** Doing so for an interval without a key failed, because DuckDB's nested loop semi join does not support that type.

**Cost.** None is known; not measured.

**Still open.** Two inequalities, and one on collated text, `TIMETZ`, nested values or such an interval, still
enumerate the matching pairs.

**Test.** `tests/bugs/crashes/test_local_semi_join_enumerates_all_pairs.py`
