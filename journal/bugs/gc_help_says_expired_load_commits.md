# gc_help_says_expired_load_commits

**Found by.** An independent tester (a model) of the operator's tools, as a lead.

**Symptom.** The help of `gc --batch-id-retention` said that a repeated load with an expired batch id commits again. It is refused.

**Cause.** The fix of `expired_batch_id_duplicates_rows.md` did not update the text.

**Fix.** The help says that the load is refused.

**Test.** `tests/commits/test_expired_batch_id_adds_no_rows.py`
