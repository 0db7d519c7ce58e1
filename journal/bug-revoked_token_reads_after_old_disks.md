# revoked_token_reads_after_old_disks

**Found by.** CI at `cd6d4e7`, once. The same test had passed in the earlier complete runs.

**Symptom.** A token was revoked, and the catalog then restarted on disks from before the revocation. Over 5 s later the revoking coordinator
refused the token, but a second one, which had not been paused, answered its query.

**Cause.** Unknown. It may be a remainder of [token_cache_misses_lost_revocation](bug-token_cache_misses_lost_revocation.md), or a regression
of the later changes to grants or to the state of a replaced database. How long the token stays accepted is unknown too.

**Fix.** None was tried.

**Test.** `test_coordinator_that_was_not_paused_refuses_token_control` in `tests/bugs/security/test_token_cache_misses_lost_revocation.py`; it is a race.
