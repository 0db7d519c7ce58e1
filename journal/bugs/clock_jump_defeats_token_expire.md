# clock_jump_defeats_token_expire

**Found by.** An independent tester (a model), in a recorded history with one coordinator's clock an hour behind.

**Symptom.** After `token expire`, a coordinator whose clock was behind that of the command's coordinator still accepted the token.

**Cause.** An immediate expiry was stored as the current time of one wall clock, and compared with the others.

**Fix.** A TTL of 0 is stored as the Unix epoch. An expiry in the future is a time, and still depends on each coordinator's clock.

**Cost.** `token list` shows such a token's `expiry_time` as 1970.

**Test.** `tests/security/test_token_expires_despite_clock_jump.py`
