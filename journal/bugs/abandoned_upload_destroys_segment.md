# abandoned_upload_destroys_segment

**Found by.** An independent tester (a model) of the core under faults.

**Symptom.** A Garage host was paused for 3 s during loads, and stopped just after it resumed. In 5 of 16 rounds an
acknowledged segment was then gone from every host.

**Cause.** The coordinator repeated the upload on another host. The abandoned request ran later, as an overwrite. In
Garage 2.2.0 (`save_stream`, `InterruptedCleanup`, `Object::merge`), the completed overwrite drops the previous version,
and an interruption of that last write then marks the new one as aborted.

**Fix.** An object of 3 KiB or more is stored as a multipart upload of one part, whose completion nothing aborts. Garage
stores smaller ones with a single write. This covers segments, manifests, backups and restores in one function.

**Rejected or failed.** A fresh key for each attempt would not cover backups and restores, whose keys are fixed, and a
manifest contains its own key. `Expect: 100-continue` only narrows the interval. Garage has changed this code by 2.6.0,
but users can bring their own Garage.

**Cost.** Three requests instead of one for each such object; the commit latency was not timed. An upload that fails at
every endpoint leaves a part that no listing shows.

**Test.** `tests/object_store/test_abandoned_upload_keeps_segment.py`
