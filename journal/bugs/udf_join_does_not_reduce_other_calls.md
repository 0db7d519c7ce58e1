# udf_join_does_not_reduce_other_calls

**Found by.** The fuzzer, once its download bound also applied to queries with `copy_text`: `--udf-probability 0.2`, seed 61000, query 84.

**Symptom.** A subquery or view computes `clean(depot)` and `clean(note)`, and the statement joins on the first. The client downloads the distinct
notes of all rows, although the join keeps none: 30,015 rows instead of 15. Above 1 MiB the statement is refused. The result is right.

**Cause.** The join needs a client function, so `PullUpClientFunctions` leaves the other call below it. `TabulateClientFunctions` then
makes both lookup tables from the rows before the join.

**Remedy.** Call the second function above the join. A fix would pull calls up again after the join's own calls have their tables.

**Related.** The fuzzer's bound counts only arguments, so it also reports the documented cases that download rows instead
(seed 61002, query 110: a correlated subquery with a remote table). Query 115 of seed 61001 exceeds it by 11 kB, for an unknown reason.

**Test.** `tests/downloads/test_udf_on_remote_column.py`
