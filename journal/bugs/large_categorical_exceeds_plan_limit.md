# large_categorical_exceeds_plan_limit

**Found by.** An independent tester (a model) of the known leads on SQL.

**Symptom.** A pandas `Categorical` with very many labels exceeds the plan's size limit.

**Cause.** Each occurrence of the type serializes every label or its placeholder.

**Fix.** `arg_max`, `lag` and the other calls that select one row's value now read opaque ids, and a cast of their result moves
into the local input. The plan then has no `ENUM` type.

**Still open.** A column that the cluster computes on as an `ENUM`, as in `list(customer)`, still puts its labels into the plan. Sending
each type once would change the plan format between clients, coordinators and workers, and was not tried.

**Test.** `tests/placement/test_large_categorical_fits_plan_limit.py`
