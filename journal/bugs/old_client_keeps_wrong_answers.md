# old_client_keeps_wrong_answers

**Found by.** An independent tester (a model) of the known leads on lost data.

**Symptom.** A client of the previous release was accepted, answered three queries wrongly and loaded a rounded number.
Both releases printed 0.1.0.

**Cause.** The client optimizes the plan and parses the files, the protocol version had not changed, and only queries
sent it.

**Fix.** Release 0.2.0 has protocol version 3, exchange version 4 and storage format version 3. Every call carries the
protocol version in a header, which the coordinator checks before the token. A command first calls `CheckVersion`, so it
also refuses an old cluster, which would ignore the new fields of its requests.

**Rejected or failed.** Raising the version alone would have refused queries but not loads. Sending the token in a new
header would make every old coordinator refuse, but with a message about a malformed token.

**Cost.** Every client must be upgraded with the cluster. A command takes one more round trip. A command that fails over
to an old coordinator in the middle of an upgrade is not refused.

**Test.** `tests/upgrade/test_old_client_is_refused.py`

The first form of the commands' version check waited 10 s for a paused coordinator. `CheckVersion` is a method of
`ProbeService`, and the client's failure detector skipped every method of that service. It now skips only `Probe`.
`test_cold_reads_and_commits_continue_while_any_host_is_paused` failed in 5 of 6 runs before, and in 0 of 6 after.
