# A restore did not ask an added object store host

**Found by** an independent tester of the leads on lost data, a model.

**Symptom.** `catalog restore` succeeded with a prefix of the commits while an added host, which alone had the rest, was
down.

**Cause.** It asked the endpoints in a coordinator's configuration, and adding a host restarts no coordinator.

**Fix.** Above three hosts, `deploy up` lists the layout's hosts under `endpoints/` in the bucket. A client that is
configured with any of them adds the others wherever it needs every endpoint: in listings, and before it reports a
missing object.

**Rejected.** The first version had `HOST:PORT` in the key, and Garage refused the SDK's signature of it.

**Cost.** With three or more endpoints, those operations make one more listing per endpoint.

**Test.** `tests/deployment/test_restore_uses_added_store_host.py`.
