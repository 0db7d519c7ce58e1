# ungrant_ignores_unknown_name

**Found by.** An independent tester (a model) of the operator's tools, as a lead.

**Symptom.** `token ungrant ID wh.t` and `token ungrant ID t,u` exited with 0 and left the grants.

**Cause.** The removal of a name that the record lacks did nothing, which made a repetition safe.

**Fix.** Such a name fails the whole request with `INVALID_ARGUMENT`. The record keeps the names of the latest removal, so its repetition
succeeds and prints `already_removed_tables`.

**Cost.** A script that removes grants which a token may lack must handle the error. So must a repetition after another removal from the same token.

**Test.** `tests/security/test_ungrant_reports_unknown_name.py`
