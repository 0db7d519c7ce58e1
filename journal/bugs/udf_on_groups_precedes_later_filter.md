# udf_on_groups_precedes_later_filter

**Found by.** An independent tester (a model) of the fix of [udf_on_groups_moves_above_join](udf_on_groups_moves_above_join.md).

**Symptom.** A UDF on 500 wide or unnested groups ran before a later `NOT IN` or `QUALIFY`, and downloaded 5 MB instead of 21 KB.

**Cause.** That fix let a call stay below any later filter if at most 2,048 groups were estimated. The estimate ignored their width, and an `unnest` or join above them.

**Fix.** The estimate is removed. A call stays only if nothing later can drop rows.

**Cost.** A call on few groups follows their join with a table again if a later step can drop rows.

**Test.** `tests/downloads/test_udf_on_groups_follows_later_filter.py`
