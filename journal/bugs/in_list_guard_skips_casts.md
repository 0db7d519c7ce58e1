# in_list_guard_skips_casts

**Found by.** An independent tester (a model) of recent fixes. It is a regression of db17c39 and 22b56c9.

**Symptom.** A nested or `DECIMAL` cast, `substr` or `AT TIME ZONE` failed on a row that a UDF's long `IN` list or lateral join excludes.

**Cause.** The predicate moved to the cluster. `CanThrow` misses those casts and `substr`, and `TRY` does not catch the error of an unknown time zone.

**Fix.** Both rewrites use `NeedsTry`, which now covers every function and every cast but a widening integer cast. `IsSafeToPushDown` keeps a
predicate on the client if it calls a function outside `kInfallibleFunctionNames`, because `TRY` catches only three types of error.

**Cost.** Such a predicate (a regular expression, `date_trunc`, a JSON function) again does not reduce the download, which can then exceed the limit
of raw rows. Any other predicate with a function is evaluated in the cluster and again on the client.

**Test.** `tests/sql/expressions/test_in_list_guards_casts.py`
