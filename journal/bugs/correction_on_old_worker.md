# correction_on_old_worker

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** During an upgrade, an old worker evaluated a `--replace-where` and deleted a row that did not match.

**Cause.** The coordinator checked a worker's version only if a segment had a deletion vector.

**Fix.** Every rewrite and merge checks the worker's exchange version, and a worker refuses those of a coordinator with
another protocol version.

**Cost.** Corrections and merges fail with `VERSION_MISMATCH` while releases are mixed.

**Test.** `tests/upgrade/test_correction_on_old_worker.py`
