# A fenced coordinator without its object store gave old answers

**Found by** an independent tester of the leads on lost data, a model.

**Symptom.** After `catalog restore` into another catalog, a coordinator of the previous one that could not reach the
object store kept answering from its caches.

**Cause.** A failed check for a fence changed nothing, so the last successful one held for ever.

**Fix.** A check holds for 6 s from its start. After that, a read of the head must repeat it. The restore waits those 6
s after its fence before the new catalog serves. Both sides measure a duration on a monotonic clock.

**Cost.** Queries on cached data fail with `UNAVAILABLE` from 6 s into an outage of the object store, and wait for it
when a check takes over 2 s. A restore takes 2 s longer.

**Test.** `tests/object_store/test_fenced_coordinator_refuses_without_store.py`.
