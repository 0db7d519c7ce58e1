# old_top_rows_view_loses_negative_zero

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** A `QUALIFY` view of c996b9a that orders by a floating-point column returned 0.0 where the table has -0.0. The tester saw it only in views that also store a struct.

**Cause.** Probably [added_sort_changes_values](added_sort_changes_values.md) in that release. The test for usable old views ignored the types of order keys.

**Fix.** An old view is unusable if an order key's type has equal values that differ.

**Cost.** Such a view must be created again after the upgrade, even if it holds no -0.0.

**Test.** `tests/upgrade/test_stored_views.py`
