# A request took effect after its command had exited

**Found by** an independent tester of the core under faults, a model.

**Symptom.** A coordinator lost the catalog for a few seconds, and the client repeated its request on another. After the
partition, the first attempt ran too: `table drop` dropped a table that was created later, `gc` expired later snapshots, and
`token grant` undid a later `ungrant`.

**Cause.** Nothing ended the first attempt. A batch id fences it only if the repetition commits, and tokens, `gc` and
`materialized-view create` had none. A refused `load` left its lease alive in the same way.

**Fix.** The command obtains a writer lease, sends its id, and ends it before it reports a definite result
(`ingest/client_lease`). The catalog transactions that swap the head, advance the horizon or change a token require the
lease's key. `gc` checks the lease between choosing batch ids and deleting them. After a refusal that followed a failover,
the client sends the request once more without a live lease, which finds a commit that the first attempt made in between. If
it cannot end the lease, it exits with status 75. A check for cancellation was rejected, because a coordinator can be paused
after it.

**Cost.** Two more round trips for each of these commands, and one for a refused load. After status 75, Ctrl-C or a kill, an
attempt can still take effect until the lease expires, 60 s by default. `compact` and the build of a view take no such lease;
they change no rows.

**Tests.** `tests/commits/test_abandoned_request_never_applies.py`. Its partition begins just after the command has
its lease. Two further tests there pause a coordinator just before its transaction, and `write_service_test.cpp` sends
requests with an ended lease.
