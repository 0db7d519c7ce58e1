# local_semi_join_enumerates_all_pairs

**Found by.** An independent tester (a model) of the scan and operators.

**Symptom.** `EXISTS` from a local table to a remote one with only an inequality enumerates every matching pair, and
does not end at large sizes.

**Cause.** `FilterBroadcastRows` turned the semi join into an inner join with the numbered local rows. A correlated `EXISTS`
has such an inner join from the start.

**Fix.** With one inequality, each task keeps the smallest and the largest operand of each key, and one task joins those. The inner
join of such an `EXISTS` becomes a semi join.

**Failed attempt.** Doing so for an interval without a key failed, because DuckDB's nested loop semi join does not support that type.

**Second fix.** With further conditions or a collation, each task indexes its own rows and runs a semi join of the local rows with
them, which stops at each row's first match.

**Cost.** Each task of the second fix builds an index and probes all local rows, which is slower if few pairs match; not measured.

**Still open.** A join whose only inequalities are on intervals, `TIMETZ` or nested values has no index, and still enumerates the matching pairs,
except for one inequality of intervals beside a key. So do a join with a key and over `max_gather_rows` local rows, and an `OR` of inequalities.
With 300,000 local and 2 million remote rows, the timeout and an interrupt stopped the forms with intervals, lists, a key and an `OR` within 0.2 s.

**Test.** `tests/placement/test_local_semi_join_stops_at_first_match.py`
