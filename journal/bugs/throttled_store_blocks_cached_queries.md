# Queries on cached data wait for a throttled object store

**Found by** an independent tester of disks, catalog and upgrades, a model.

**Status.** The first trigger is open. It is the cost of the fix of a worse bug. The second is fixed.

**Symptom.** After 6 s of `SlowDown` responses, a query on cached data waits. So does a user's first query after any
token has changed, if listings are throttled.

**Cause.** A coordinator trusts its head only for 6 s after a listing that shows no fence; see
`fenced_coordinator_answers_without_object_store.md`. A token that is not cached needs a listing that shows no lost
change, and every token change cleared the whole cache.

**Rejected.** A throttled listing says nothing about a fence, so answering without one brings back the outdated answers.
Keeping a cached record because the catalog's is equal brings back `token_cache_misses_lost_revocation`.

**Fix of the second trigger.** A cached record that equals the catalog's is kept, if the cache has been validated without
a gap and the catalog's term has not changed. The catalog cannot have lost a change then.

**Test.** `tests/object_store/test_cached_queries_run_on_throttled_store.py`.
