# slow_store_stops_collection

**Found by.** A tester (a model). It was a regression of the fix for `paused_commit_enters_replaced_bucket.md`.

**Symptom.** With a store that answered after 5.3 s, every `gc` failed with `the check of the bucket took over 5s`.

**Cause.** A check of the database id that took over 5 s was always discarded, because it can have spanned a pause of the process.

**Fix.** Such a check is repeated at once, and the repetition may take 20 s, the highest timeout of a request. A single pause over 5 s in a
check of a fast store is therefore still followed by a new check. The `PutObject` after a failed copy uses the same code.

**Rejected.** A limit that follows the adaptive timeout. A pause or a large upload raises that timeout, so the first check would accept a pause.

**Cost.** In such a store, each deletion request takes two checks, and a pause of up to 20 s within the second is not detected.

**Test.** `tests/storage/test_gc_finishes_on_slow_store.py`
