# nested_union_all_loses_branch

**Found by.** An independent tester (a model) of recent fixes.

**Symptom.** With two client threads, `execute(...).fetchall()` of `A UNION ALL (B UNION ALL C)` returned no row of `C`, without an error, if every branch was
a local scan or a client-side sort. Plain DuckDB 1.4.3 loses the same rows.

**Cause.** `PhysicalUnion::BuildPipelines` assigns its right pipeline's batch index after those of the unions inside it. `C` therefore runs after `B` with a lower
index, and the buffer of a streamed result never releases a batch below its current minimum. DuckDB corrected the order in pull request 20785.

**Fix.** If the right input of a union contains another, and the sink uses batch indexes, that input's pipelines are built after the index has been assigned.

**Failed attempt.** An operator hid the union's sources, so that no sink used batch indexes. That caused
[limit_takes_later_union_branch](limit_takes_later_union_branch.md) and [nested_union_is_uploaded_again](nested_union_is_uploaded_again.md).

**Rejected.** A rotation to a left-deep tree cannot pass the filters, projections and joins between two unions.

**Cost.** The sorts and hash tables of that right input no longer wait for the left one, so they can need memory at the same time. Not measured.

**Test.** `tests/sql/set_operations/test_nested_union_all_keeps_branches.py`
