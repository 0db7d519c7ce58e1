# A clock jump hid later commits from AT (TIMESTAMP)

**Found by.** An independent tester, a model, who tested the core under faults.

**Symptom.** After one commit with a clock that was ahead, `AT (TIMESTAMP => now())` omitted it and all later commits.

**Cause.** The search stopped at the first record with a later time, and commit times were not monotonic.

**Fix.** The search reads the whole retained history. `splitplan_snapshots()` lowers each time to that of the next
commit, which gives the same answers and ascending times. A coordinator whose clock is behind the parent's time asks the
object store's clock, and takes the later time if the parent's is plausible.

**Rejected.** Always taking the maximum with the parent's time. One jump of 30 days would put every commit of the next
30 days in the future.

**Cost.** A time travel query reads all retained commit records instead of a prefix. A commit whose clock is behind
makes one more request.

**Tests.** `tests/snapshots/test_at_timestamp_after_clock_jump.py`.
