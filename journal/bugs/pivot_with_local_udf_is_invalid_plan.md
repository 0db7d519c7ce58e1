# A `PIVOT` of a UDF on a local column failed with `INVALID_PLAN`

**Found by** an independent tester, a model, as a regression of 043b70e.

**Symptom.** `PIVOT ... USING max(parse(amount))` failed with 52 pivot values, and succeeded with 5.

**Cause.** After `TabulateCalls` had removed the UDF from the aggregate, the `PIVOT` operator ran in the cluster. It keeps a copy
of that aggregate, which placement did not inspect.

**Fix.** `FindLocalReason` inspects those copies, so the `PIVOT` operator runs on the client. The aggregates stay in the cluster.

**Cost.** None measured.

**Test.** `tests/downloads/test_pivot_with_local_udf.py`
