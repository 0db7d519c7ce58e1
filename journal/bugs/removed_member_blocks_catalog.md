# removed_member_blocks_catalog

**Found by.** An independent tester (a model) of the core under faults.

**Symptom.** If a second catalog member crashes within about 100 ms of another's rejoin, the catalog can stay down until
`catalog restore`.

**Cause.** Not confirmed for the tester's trigger, which did not stop the catalog in over 200 attempts on a loaded machine. One
state has the same symptom: the running voter's member list has two voters, and the other has a longer log with its own
committed removal. That member refuses its vote and exits, at every start.

**Fix.** A member that is no voter by its log, and whose etcd has exited by itself, starts from an empty directory when it
is next chosen beside a running voter, like [one with a lost disk](disk_loss_after_interrupted_rejoin.md).

**Wrong guesses.** That a member which restarts as a learner refuses its vote: etcd 3.4.16 lets learners vote. That the
state above also blocks with equal logs: the removed member votes in the second before it exits.

**Evidence.** The tester's test passed 8 times in a row, with 24 attempts each. `test_catalog_resumes_after_random_kills` passed
13 seeds of 25 rounds, each with kills at random moments of a start or rejoin; a time limit ended a 14th seed while it progressed.
The load average on 32 cores was between 25 and 400. The tester's test has not been run on an idle machine, and has not been seen to
fail without the fix.

**Cost.** None in other states.

**Tests.** `tests/catalog/test_catalog_serves_beside_removed_member.py`, `tests/catalog/test_catalog_crashes.py`.

**Narrowed.** A tester (a model) read that a member whose promotion is above its stored commit index also counted as
removed, and could give up entries that it had acknowledged. The log must now hold the removal itself. Requiring instead
that a voter has all of its entries failed the test, because the voter lacks the removal.
