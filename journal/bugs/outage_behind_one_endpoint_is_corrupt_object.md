# outage_behind_one_endpoint_is_corrupt_object

**Found by.** An independent tester (a model) of the known leads on lost data.

**Symptom.** With only some object store hosts configured as endpoints, an outage can be reported as `CORRUPT_OBJECT`.

**Cause.** A truncated body at every configured endpoint counted as proof of loss.

**Fix.** It is proof only if it occurs at every host that `endpoints/` registers. Otherwise the read fails with
`UNAVAILABLE`.

**Cost.** Behind too few endpoints, a block that is really lost gives `UNAVAILABLE` too. A Garage that splitplan did not
deploy registers no hosts, and the S3 API does not reveal them, so its `endpoints` must list every node.

**Test.** `tests/object_store/test_outage_behind_one_endpoint_is_retryable.py`
