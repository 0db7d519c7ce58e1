# old_view_allow_list_keeps_wrong_rows

**Found by.** An independent tester (a model) of the last CSV and client fixes.

**Symptom.** Views of c996b9a that negate an unsigned column, or compare a decimal with a string column, stayed in use
after the upgrade and gave wrong rows.

**Cause.** The allow list of `upgrade_keeps_wrong_view_rows` had unary minus, and could not see implicit casts.

**Fix.** Arithmetic needs two operands that are not constants, and a bound cast of a string disqualifies the view.

**Cost.** More old views must be created again.

**Test.** `tests/upgrade/test_stored_views.py`
